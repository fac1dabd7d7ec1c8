"""The proof that `check --save-proof` writes: "Saved check" in docs/formats.md."""

from dataclasses import dataclass

from . import keys
from .borsh import decode_value, encode_value
from .certificate import verify_manifest
from .json_file import get_fields, parse_file, parse_hex
from .messages import AccessRead, CertifiedResponse, EntryRead, Head, HeaderRead, Read, ShardRequest
from .primitives import VerificationError, hash_parts, require
from .records import Anyone, Group, Manifest, Principal, Role, Service, Status, User
from .response import ObjectState, verify_response


@dataclass(frozen=True)
class Decision:
    """The `decision` and `role` fields of a saved check."""

    decision: str
    role: str | None = None


@dataclass
class _Step:
    heads: dict[int, Head]
    document: ObjectState
    # The `added_index` of the principal in each group that was read and has it as a member.
    added_indexes: dict[str, int]


def verify_saved_check(
    text: str, root_key: bytes, nonce: bytes, document: str, principal: str
) -> Decision:
    """Return the decision that the JSON `text` proves for `document`, `principal` and `nonce`."""
    saved_document, saved_principal, claimed, claimed_role, manifest, steps = parse_file(
        text,
        "freshledger-check",
        1,
        "document",
        "principal",
        "decision",
        "role",
        "manifest",
        "steps",
    )
    subject = keys.parse_principal(principal)
    require(saved_document == document, f"the file is for document {saved_document!r}")
    require(keys.parse_principal(saved_principal) == subject, "the file is for another principal")
    check = _Check(verify_manifest(parse_hex(manifest), root_key), document, subject)
    decision = None
    responses: list[CertifiedResponse] = []
    for index, step in enumerate(steps):
        require(decision is None, f"step {index} follows the decision")
        seed, encoded_responses = get_fields(step, "seed", "responses")
        if index == 0:
            require(parse_hex(seed) == nonce, "the first seed is not the verifier's nonce")
        else:
            previous = encode_value(responses, list[CertifiedResponse])
            nonce = hash_parts(b"freshledger/v1/check-step\0", parse_hex(seed), previous)
        responses = [decode_value(CertifiedResponse, parse_hex(data)) for data in encoded_responses]
        decision = check.apply_step(nonce, responses)
    if decision is None:
        raise VerificationError("the last step reaches no decision")
    require(decision == Decision(claimed, claimed_role), f"the claim differs from {decision}")
    return decision


def _decide_role(role: Role | None) -> Decision:
    return Decision("denied") if role is None else Decision("allowed", role.name.lower())


class _Check:
    def __init__(self, manifest: Manifest, document: str, principal: Principal) -> None:
        self._manifest = manifest
        self._document = keys.get_document_object(document)
        self._principal = principal
        self._is_account = isinstance(principal, User | Service)
        self._is_account_deleted = False
        self._steps: list[_Step] = []

    def apply_step(self, nonce: bytes, responses: list[CertifiedResponse]) -> Decision | None:
        """Verify the next step's `responses`, and return the decision if there is one."""
        position = keys.get_position(self._principal)
        groups = self._get_raising_groups(self._steps[-1].document) if self._steps else {}
        reads: list[Read] = [AccessRead(self._document, position)]
        reads += [EntryRead(keys.get_group_object(group), position) for group in groups]
        reads_account = self._is_account and not self._steps
        if reads_account:
            reads.append(HeaderRead(keys.get_account_object(self._principal)))

        heads, (document, *states) = self._verify_responses(nonce, reads, responses)
        if reads_account:
            self._is_account_deleted = states.pop().status == Status.DELETED
        for step in self._steps:
            for shard in step.heads.keys() & heads.keys():
                old, new = step.heads[shard], heads[shard]
                require(old.size < new.size or old == new, f"the head of shard {shard} regressed")
        added_indexes = {
            group: entry.added_index
            for group, state in zip(groups, states, strict=True)
            for entry in state.entries
            if entry.added_index is not None
        }
        self._steps.append(_Step(heads, document, added_indexes))
        return self._decide_access()

    def _verify_responses(
        self, nonce: bytes, reads: list[Read], responses: list[CertifiedResponse]
    ) -> tuple[dict[int, Head], list[ObjectState]]:
        shards = [keys.get_shard(read.object, self._manifest.shard_count) for read in reads]
        requests = {shard: ShardRequest(shard) for shard in shards}
        for shard, read in zip(shards, reads, strict=True):
            requests[shard].reads.append(read)
        answers = [
            answer
            for response in responses
            for answer in verify_response(
                self._manifest, nonce, list(requests.values()), response, {}, is_saved=True
            )
        ]
        answered_shards = sorted(answer.head.shard for answer in answers)
        require(answered_shards == sorted(requests), "a shard is not answered exactly once")
        states = {answer.head.shard: iter(answer.reads) for answer in answers}
        heads = {answer.head.shard: answer.head for answer in answers}
        return heads, [next(states[shard]) for shard in shards]

    def _get_base_role(self, document: ObjectState) -> Role | None:
        roles = (e.role for e in document.entries if e.principal in (self._principal, Anyone()))
        return max((role for role in roles if role is not None), default=None)

    def _get_raising_groups(self, document: ObjectState) -> dict[str, Role]:
        base_role = self._get_base_role(document)
        return {
            entry.principal.id: entry.role
            for entry in document.entries
            if self._is_account and isinstance(entry.principal, Group) and entry.role is not None
            if base_role is None or entry.role > base_role
        }

    def _decide_access(self) -> Decision | None:
        current = self._steps[-1].document
        if current.status != Status.ACTIVE:
            return Decision(current.status.name.lower())
        if self._is_account_deleted:
            return Decision("denied")
        if not self._get_raising_groups(current):
            return _decide_role(self._get_base_role(current))
        return self._decide_group_access() if len(self._steps) > 1 else None

    def _decide_group_access(self) -> Decision | None:
        *earlier_steps, previous, current = self._steps
        if not current.added_indexes:
            return _decide_role(self._get_base_role(previous.document))
        if current.document.version == previous.document.version:
            earlier_steps.append(previous)
        roles = self._get_raising_groups(previous.document)
        highest_role = max(roles[group] for group in current.added_indexes)
        for group, added_index in current.added_indexes.items():
            shard = keys.get_shard(keys.get_group_object(group), self._manifest.shard_count)
            sizes = [step.heads[shard].size for step in earlier_steps if shard in step.heads]
            if roles[group] == highest_role and added_index < max(sizes, default=0):
                return _decide_role(highest_role)
        return None
