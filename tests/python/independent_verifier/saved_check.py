"""The proof that `check --save-proof` writes: "Saved check" in docs/reference/saved-files.md."""

import json
from typing import Any

from . import keys
from .borsh import decode_value, encode_value
from .certificate import verify_manifest
from .check_rules import Check, CheckV1, CheckV2, Decision
from .check_v3 import CheckV3
from .check_v4 import CheckV4, CheckV5
from .json_file import get_fields, parse_file, parse_hex
from .messages import CertifiedResponse, Read
from .primitives import VerificationError, hash_parts, require
from .records import Group, Principal, Role

CHECK_CLASSES: dict[int, type[Check]] = {1: CheckV1, 2: CheckV2, 3: CheckV3}
FIELD_NAMES = ("document", "principal", "decision", "role", "manifest", "steps")
ROLES = {role.name.lower(): role for role in Role}


def _create_check(content: dict[str, Any], root_key: bytes, principal: Principal) -> Check:
    version, document = content["format_version"], content["document"]
    manifest = verify_manifest(parse_hex(content["manifest"]), root_key)
    if version < 4:
        is_listed = "reads" in content or "sufficient_role" in content
        require(not is_listed, f"the fields do not match version {version}")
        return CHECK_CLASSES[version](manifest, document, principal)
    reads = [decode_value(list[Read], parse_hex(data)) for data in content.get("reads", [])]
    require(content.get("sufficient_role", "owner") in ROLES, "sufficient_role is no role")
    sufficient_role, role = (ROLES.get(content.get(it, "")) for it in ("sufficient_role", "role"))
    require(version == 4 or isinstance(principal, Group), "version 5 is only for a group")
    check_class = CheckV4 if version == 4 else CheckV5
    return check_class(manifest, document, principal, reads, sufficient_role, role)


def verify_saved_check(
    text: str, root_key: bytes, nonce: bytes, document: str, principal: str
) -> Decision:
    """Return the decision that the JSON `text` proves for `document`, `principal` and `nonce`."""
    content = json.loads(text)
    optional_names = content.keys() & {"reads", "sufficient_role"}
    version, saved_document, saved_principal, claimed, claimed_role, _, steps, *_ = parse_file(
        text, "freshledger-check", range(1, 6), *FIELD_NAMES, *optional_names
    )
    subject = keys.parse_principal(principal)
    require(saved_document == document, f"the file is for document {saved_document!r}")
    require(keys.parse_principal(saved_principal) == subject, "the file is for another principal")
    check, decision = _create_check(content, root_key, subject), None
    responses: list[CertifiedResponse] = []
    for index, step in enumerate(steps):
        is_listed = version < 4 or index < len(content["reads"])
        require(decision is None and is_listed, f"step {index} follows the decision")
        seed, encoded_responses = get_fields(step, "seed", "responses")
        if index == 0:
            require(parse_hex(seed) == nonce, "the first seed is not the verifier's nonce")
        else:
            previous = encode_value(responses, list[CertifiedResponse])
            if version == 5 or (version == 4 and check.needs_version_4):
                previous += parse_hex(content["reads"][index])
            nonce = hash_parts(b"freshledger/v1/check-step\0", parse_hex(seed), previous)
        responses = [decode_value(CertifiedResponse, parse_hex(data)) for data in encoded_responses]
        decision = check.apply_step(nonce, responses)
    if decision is None:
        raise VerificationError("the last step reaches no decision")
    needed_version = 4 if check.needs_version_4 else 3 if check.needs_version_3 else 2
    is_version_needed = version == 5 or needed_version == max(version, 2)
    require(is_version_needed, f"the records do not match version {version}")
    require(decision == Decision(claimed, claimed_role), f"the claim differs from {decision}")
    return decision
