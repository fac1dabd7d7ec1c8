"""Digests, positions and shard placement: "State records" in docs/reference/formats.md."""

from .borsh import encode_value
from .primitives import VerificationError, hash_parts
from .records import Anyone, Group, Link, Object, Position, Principal, Service, User

HEADER_POSITION = Position(0, bytes(32))
UNTRASH_POSITION = Position(0, b"\1" + bytes(31))


def parse_principal(text: str) -> Principal:
    """Parse the text form of a principal, hashing a link's token."""
    if text.startswith("link:sha256:"):
        return Link(bytes.fromhex(text.removeprefix("link:sha256:")))
    match text.split(":", 1):
        case ["anyone"]:
            return Anyone()
        case ["user", identifier]:
            return User(identifier)
        case ["service", identifier]:
            return Service(identifier)
        case ["group", identifier]:
            return Group(identifier)
        case ["link", token]:
            return Link(hash_parts(b"freshledger/v1/link\0", token.encode()))
    raise VerificationError(f"unknown principal {text!r}")


def hash_principal(principal: Principal) -> bytes:
    encoded = encode_value(principal, Principal)
    if isinstance(principal, Anyone | Link):
        return hash_parts(encoded)
    return hash_parts(encoded[:1], principal.id.encode())


def get_position(principal: Principal) -> Position:
    return Position(1 if isinstance(principal, Anyone | Group) else 2, hash_principal(principal))


def get_document_object(identifier: str) -> Object:
    return Object(0, hash_parts(b"\0", identifier.encode()))


def get_group_object(identifier: str) -> Object:
    return Object(1, hash_parts(b"\1", identifier.encode()))


def get_account_object(principal: Principal) -> Object:
    return Object(2, hash_parts(b"\2", hash_principal(principal)))


def get_memberships_object(member: Principal) -> Object:
    """Return the object that holds the reverse records of `member`."""
    if isinstance(member, Group):
        return get_group_object(member.id)
    return Object(6, get_account_object(member).digest)


def get_shard(target: Object, shard_count: int) -> int:
    return int.from_bytes(target.digest[-8:], "little") % shard_count


def encode_key(target: Object, position: Position) -> bytes:
    return encode_value(target) + encode_value(position)
