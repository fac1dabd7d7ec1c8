"""Byte-level corruption for tamper tests."""

from independent_verifier.borsh import decode_value, encode_value
from independent_verifier.messages import CertifiedResponse


def mutate_bytes(data):
    """Yield `data` with one bit flipped in each byte in turn, then truncated, then extended."""
    for index, byte in enumerate(data):
        yield data[:index] + bytes([byte ^ 1 << index % 8]) + data[index + 1 :]
    yield data[:-1]
    yield data + b"\0"


def mutate_response(data):
    """Like `mutate_bytes` for a `CertifiedResponse`, but keep `nonce_index` and `nonce_count`.

    Those two are not signed, and several values of them can prove the same nonce.
    """
    start = len(encode_value(decode_value(CertifiedResponse, data).certificate))
    unsigned = slice(start, start + 8)
    return (tampered for tampered in mutate_bytes(data) if tampered[unsigned] == data[unsigned])
