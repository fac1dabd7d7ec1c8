"""The records of "Account filter" in docs/reference/formats.md."""

from .keys import HEADER_POSITION, encode_key
from .primitives import hash_parts
from .records import Object, Position
from .state_tree import Query

FILTER_OBJECT = Object(5, hash_parts(b"\5"))
COMPLETE_STAGE = b"\3"
FINGERPRINT_BITS = 24


def build_mark_queries(fingerprint: bytes) -> list[Query]:
    """Return the queries of the stage, and of the bucket of `fingerprint`."""
    stage = encode_key(FILTER_OBJECT, HEADER_POSITION)
    first, last = (
        encode_key(FILTER_OBJECT, Position(1, prefix + bytes(29)))
        for prefix in (fingerprint, b"\xff" * 3)
    )
    return [Query(stage, stage, 1), Query(first, last, 1)]


def proves_active(fingerprint: bytes, stage: bytes | None, bucket: bytes | None) -> bool:
    """Return whether the values `stage` and `bucket` exclude a deletion of the account."""
    number = int.from_bytes(fingerprint)
    return stage == COMPLETE_STAGE and (not bucket or number not in _list_marks(number, bucket))


def _list_marks(number: int, bucket: bytes) -> list[int]:
    suffix_bits = FINGERPRINT_BITS - bucket[0]
    marks, mark, shift = [], number >> suffix_bits << suffix_bits, 0
    for byte in bucket[1:]:
        mark += (byte & 0x7F) << shift
        shift = shift + 7 if byte & 0x80 else 0
        if not shift:
            marks.append(mark)
    return marks
