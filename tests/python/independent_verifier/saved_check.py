"""The proof that `check --save-proof` writes: "Saved check" in docs/reference/saved-files.md."""

from . import keys
from .borsh import decode_value, encode_value
from .certificate import verify_manifest
from .check_rules import Check, CheckV1, CheckV2, Decision
from .check_v3 import CheckV3
from .json_file import get_fields, parse_file, parse_hex
from .messages import CertifiedResponse
from .primitives import VerificationError, hash_parts, require

CHECK_CLASSES: dict[int, type[Check]] = {1: CheckV1, 2: CheckV2, 3: CheckV3}


def verify_saved_check(
    text: str, root_key: bytes, nonce: bytes, document: str, principal: str
) -> Decision:
    """Return the decision that the JSON `text` proves for `document`, `principal` and `nonce`."""
    version, saved_document, saved_principal, claimed, claimed_role, manifest, steps = parse_file(
        text,
        "freshledger-check",
        range(1, 4),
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
    check_class = CHECK_CLASSES[version]
    check = check_class(verify_manifest(parse_hex(manifest), root_key), document, subject)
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
    require(check.needs_version_3 == (version == 3), f"the records do not match version {version}")
    require(decision == Decision(claimed, claimed_role), f"the claim differs from {decision}")
    return decision
