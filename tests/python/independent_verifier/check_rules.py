"""The step rules of versions 1 and 2 of "Saved check" in docs/reference/saved-files.md."""

from abc import ABC, abstractmethod
from dataclasses import dataclass, replace

from . import keys
from .messages import AccessRead, CertifiedResponse, EntryRead, Head, HeaderRead, Read, ShardRequest
from .primitives import require
from .records import Anyone, Entry, Group, Manifest, Principal, Role, Service, Status, User
from .response import ObjectState, verify_response


@dataclass(frozen=True)
class Decision:
    """The `decision` and `role` fields of a saved check."""

    decision: str
    role: str | None = None


@dataclass(frozen=True)
class Record:
    """The proven result of one read."""

    read: Read
    state: ObjectState
    shard: int
    size: int
    # For each shard, the size of its newest head in the steps before this read.
    earlier_sizes: dict[int, int]
    is_timed: bool
    # If set, the record stands for this grant on the active document, and not for its version.
    grant: Entry | None = None
    # If set, the record stands for the document's active status and parent.
    is_link: bool = False

    def get_start_index(self) -> int | None:
        if isinstance(self.read, EntryRead):
            return self.state.entries[0].added_index
        if self.is_link:
            return self.get_link_start_index()
        if self.grant is None or self.grant.added_index is None:
            return self.state.version
        return max(self.grant.added_index, self.state.untrash_index or 0)

    def get_link_start_index(self) -> int | None:
        state = self.state
        if state.parent:
            return max(state.parent.added_index, state.untrash_index or 0)
        if state.untrash_index is not None:
            return state.untrash_index
        indexes = (entry.added_index for entry in state.entries if entry.added_index is not None)
        return min(indexes, default=state.version)

    def starts_below(self, sizes: dict[int, int]) -> bool:
        """Return whether this record's start index is below its shard's element of `sizes`."""
        start_index = self.get_start_index()
        return start_index is None or start_index < sizes.get(self.shard, 0)

    def starts_before(self, other: "Record") -> bool:
        """Return whether this record's start is proven to precede the read of `other`."""
        return self.starts_below(other.earlier_sizes | {other.shard: other.size})


def decide_role(role: Role | None) -> Decision:
    return Decision("denied") if role is None else Decision("allowed", role.name.lower())


def list_reads_to_repeat(records: list[Record]) -> list[Read]:
    return [
        record.read
        for record in records
        if not all(other.starts_before(record) for other in records)
    ]


class Check(ABC):
    """What the step rules of all format versions share."""

    def __init__(self, manifest: Manifest, document: str, principal: Principal) -> None:
        self._manifest = manifest
        self._principal = principal
        self._position = keys.get_position(principal)
        self._document_read: Read = AccessRead(keys.get_document_object(document), self._position)
        self._account_reads: list[Read] = []
        if isinstance(principal, User | Service):
            self._account_reads.append(HeaderRead(keys.get_account_object(principal)))
        self._next_reads: list[Read] = [self._document_read, *self._account_reads]
        self._heads: dict[int, Head] = {}
        self._newest_records: dict[Read, Record] = {}
        self._step_count = 0
        self._times: list[int] = []
        self.needs_version_3 = self.needs_version_4 = False

    def apply_step(self, nonce: bytes, responses: list[CertifiedResponse]) -> Decision | None:
        """Verify the next step's `responses`, and return the decision if there is one."""
        reads = self._next_reads
        heads, states = self._verify_responses(nonce, reads, responses)
        for shard in self._heads.keys() & heads.keys():
            old, new = self._heads[shard], heads[shard]
            require(old.size < new.size or old == new, f"the head of shard {shard} regressed")
        previous = self._newest_records.get(self._document_read)
        sizes = {shard: head.size for shard, head in self._heads.items()}
        timed_shards = set()
        for response in responses:
            self._times += response.certificate.times
            if response.certificate.times:
                timed_shards |= {answer.head.shard for answer in response.answers}
        for read, state in zip(reads, states, strict=True):
            shard = keys.get_shard(read.object, self._manifest.shard_count)
            self._newest_records[read] = Record(
                read, state, shard, heads[shard].size, sizes, shard in timed_shards
            )
            if self._times or state.parent or state.has_expiry or state.status == Status.SUSPENDED:
                self.needs_version_3 = True
            self.needs_version_4 |= state.is_extended
        self._heads |= heads
        self._step_count += 1
        return self._decide_step(self._newest_records[self._document_read], previous)

    @abstractmethod
    def _decide_step(self, current: Record, previous: Record | None) -> Decision | None:
        """Return the decision, or set `_next_reads`.

        `current` is the newest read of the document, and `previous` the newest before this step.
        """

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

    def _list_accounts(self) -> list[Record]:
        return [self._newest_records[read] for read in self._account_reads]

    def _has_inactive_account(self) -> bool:
        return any(account.state.status != Status.ACTIVE for account in self._list_accounts())


class _DocumentCheck(Check):
    """What versions 1 and 2 share: they read no other document."""

    def _decide_step(self, current: Record, previous: Record | None) -> Decision | None:
        if current.state.status != Status.ACTIVE:
            return Decision(current.state.status.name.lower())
        if self._has_inactive_account():
            return Decision("denied")
        return self._decide_by_grants(current, previous)

    @abstractmethod
    def _decide_by_grants(self, current: Record, previous: Record | None) -> Decision | None:
        """Like `_decide_step`, for an active document and account."""

    def _get_base_role(self, document: ObjectState) -> Role | None:
        roles = (e.role for e in document.entries if e.principal in (self._principal, Anyone()))
        return max((role for role in roles if role is not None), default=None)

    def _get_raising_groups(self, document: Record) -> dict[Read, Role]:
        """Return the membership read and the role of each raising group of `document`."""
        base_role = self._get_base_role(document.state)
        return {
            EntryRead(keys.get_group_object(entry.principal.id), self._position): entry.role
            for entry in document.state.entries
            if self._account_reads and isinstance(entry.principal, Group) and entry.role is not None
            if base_role is None or entry.role > base_role
        }

    def _find_highest_role(self, document: Record) -> tuple[Role | None, list[Record]]:
        """Return the principal's role in `document`, and the memberships that give that role."""
        roles = {
            read: role
            for read, role in self._get_raising_groups(document).items()
            if read in self._newest_records and self._newest_records[read].state.entries
        }
        role = max(roles.values(), default=self._get_base_role(document.state))
        return role, [self._newest_records[read] for read in roles if roles[read] == role]


class CheckV2(_DocumentCheck):
    def _decide_by_grants(self, current: Record, previous: Record | None) -> Decision | None:
        groups = self._get_raising_groups(current)
        unread_groups = [read for read in groups if read not in self._newest_records]
        role, _ = self._find_highest_role(current)
        documents = [current] if previous is None else [current, previous]
        if not unread_groups and (
            role is None or any(self._proves_role(document, role) for document in documents)
        ):
            return decide_role(role)
        reads = self._account_reads + unread_groups
        if unread_groups and self._step_count == 1:
            reads.append(self._document_read)
        for early_reads in self._list_early_reads(current):
            reads += early_reads
        self._next_reads = list(dict.fromkeys(reads))
        return None

    def _proves_role(self, document: Record, role: Role) -> bool:
        return self._find_highest_role(document)[0] == role and any(
            not early_reads for early_reads in self._list_early_reads(document)
        )

    def _list_early_reads(self, document: Record) -> list[list[Read]]:
        """List the reads of the early records, for each deciding grant of `document`."""
        role, memberships = self._find_highest_role(document)
        if role is None:
            return []
        accounts = self._list_accounts()
        entries = [entry for entry in document.state.entries if entry.role == role]
        if not memberships:
            holders = (self._principal, Anyone())
            grants = [replace(document, grant=e) for e in entries if e.principal in holders]
            oldest = min(grants, key=lambda grant: grant.get_start_index() or 0)
            return [list_reads_to_repeat([oldest, *accounts])]
        group_grants = {
            keys.get_group_object(entry.principal.id): replace(document, grant=entry)
            for entry in entries
            if isinstance(entry.principal, Group)
        }
        return [
            list_reads_to_repeat([group_grants[membership.read.object], *accounts, membership])
            + list_reads_to_repeat([document, membership])
            for membership in memberships
        ]


class CheckV1(_DocumentCheck):
    def _decide_by_grants(self, current: Record, previous: Record | None) -> Decision | None:
        groups = self._get_raising_groups(current)
        current_role, _ = self._find_highest_role(current)
        if not groups:
            return decide_role(current_role)
        self._next_reads = [self._document_read, *groups]
        if previous is None:
            return None
        role, memberships = self._find_highest_role(previous)
        last_read = current if current.state.version == previous.state.version else previous
        earlier_sizes = last_read.earlier_sizes
        if memberships and not any(member.starts_below(earlier_sizes) for member in memberships):
            return None
        require(role == current_role, "the last step contradicts the decision")
        return decide_role(role)
