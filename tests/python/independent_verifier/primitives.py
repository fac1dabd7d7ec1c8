"""The hash, the signature check and the error that every module shares."""

import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey


class VerificationError(Exception):
    """The input violates a documented rule."""


def require(condition: bool, message: str) -> None:
    """Raise `VerificationError(message)` unless `condition` holds."""
    if not condition:
        raise VerificationError(message)


def hash_parts(*parts: bytes) -> bytes:
    """Return the SHA-256 digest of the concatenation of `parts`."""
    return hashlib.sha256(b"".join(parts)).digest()


def verify_signature(public_key: bytes, signature: bytes, message: bytes) -> None:
    """Verify the Ed25519 `signature` of `message`."""
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature as error:
        raise VerificationError(f"invalid signature for key {public_key.hex()}") from error
