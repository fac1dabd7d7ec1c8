"""The signed structures, state records and log leaves of docs/reference/formats.md."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated

from .borsh import U8, U32, U64, Id, Omissible, Reader, encode_value, read_value

Hash = Annotated[bytes, 32]
PublicKey = Annotated[bytes, 32]
Signature = Annotated[bytes, 64]
TrailingTime = Annotated[U64 | None, Omissible()]


@dataclass
class Member:
    id: U32
    public_key: PublicKey
    zone: str
    address: str
    peer_address: str


@dataclass
class Replacement:
    retired: Member
    successor: U32


@dataclass
class Cell:
    epoch: U64
    shards: U64
    members: list[Member]
    replacements: list[Replacement]


@dataclass
class ShardMove:
    source: U64
    source_epoch: U64
    destination: U64
    shards: U64


@dataclass
class MoveComplete:
    pass


@dataclass
class HandingOver:
    pass


@dataclass
class MoveHistory:
    moves: list[ShardMove]
    move_phase: MoveComplete | Cell | HandingOver


@dataclass
class Manifest:
    cluster_id: Hash
    version: U64
    shard_count: U8
    window: U64
    cells: list[Cell]
    move_history: MoveHistory | None = None

    @classmethod
    def read_from(cls, reader: Reader) -> "Manifest":
        manifest = cls(*(read_value(schema, reader) for schema in _MANIFEST_SCHEMAS))
        if manifest.shard_count & _MOVES_FLAG:
            manifest.shard_count ^= _MOVES_FLAG
            manifest.move_history = read_value(MoveHistory, reader)
        return manifest

    def encode(self) -> bytes:
        flagged_count = self.shard_count | (_MOVES_FLAG if self.move_history else 0)
        values = (self.cluster_id, self.version, flagged_count, self.window, self.cells)
        trailer = encode_value(self.move_history) if self.move_history else b""
        return b"".join(map(encode_value, values, _MANIFEST_SCHEMAS)) + trailer


_MANIFEST_SCHEMAS = (Hash, U64, U8, U64, list[Cell])
_MOVES_FLAG = 0x80


@dataclass
class SignedManifest:
    value: Manifest
    signature: Signature


@dataclass
class RoundStatement:
    cluster_id: Hash
    nonce_root: Hash
    heads_root: Hash
    shard_mask: U64
    time: TrailingTime


@dataclass
class Anyone:
    pass


@dataclass
class User:
    id: Id


@dataclass
class Service:
    id: Id


@dataclass
class Link:
    token_hash: Hash


@dataclass
class Group:
    id: Id


Principal = Anyone | User | Service | Link | Group


class Role(IntEnum):
    VIEWER = 0
    COMMENTER = 1
    EDITOR = 2
    OWNER = 3


class Status(IntEnum):
    ACTIVE = 0
    TRASHED = 1
    DELETED = 2
    SUSPENDED = 3


@dataclass(frozen=True)
class Object:
    kind: U8
    digest: Hash


@dataclass(frozen=True)
class Position:
    section: U8
    digest: Hash


@dataclass
class Parent:
    document: Id
    added_index: U64


@dataclass
class Header:
    status: Status
    last_leaf_index: U64
    version: U64 | None
    parent: Annotated[Parent | None, Omissible()] = None


@dataclass
class Entry:
    principal: Principal
    role: Role | None
    added_index: U64 | None
    expires_at: TrailingTime = None


@dataclass
class Grant:
    principal: Principal
    role: Role


@dataclass
class Revoke:
    principal: Principal


@dataclass
class Trash:
    pass


@dataclass
class Untrash:
    pass


@dataclass
class Delete:
    pass


@dataclass
class GrantUntil:
    principal: Principal
    role: Role
    expires_at: U64


@dataclass
class SetParent:
    document: Id
    ancestor_hints: list[Object]


@dataclass
class ClearParent:
    pass


@dataclass
class AddMember:
    principal: Principal


@dataclass
class RemoveMember:
    principal: Principal


@dataclass
class AddMemberUntil:
    principal: Principal
    expires_at: U64


@dataclass
class DocumentBody:
    id: Id
    changes: list[Grant | Revoke | Trash | Untrash | Delete | GrantUntil | SetParent | ClearParent]


@dataclass
class GroupBody:
    id: Id
    changes: list[AddMember | RemoveMember | AddMemberUntil]


@dataclass
class DeleteAccount:
    principal: Principal


@dataclass
class RevokeCredential:
    shard: U8
    credential: U32


@dataclass
class SuspendAccount:
    principal: Principal


@dataclass
class ResumeAccount:
    principal: Principal


@dataclass
class ActivateFormat:
    shard: U8
    version: U8


@dataclass
class Actor:
    principal: Principal


@dataclass
class ExpectedVersion:
    version: U64 | None


@dataclass
class Write:
    request_id: Annotated[bytes, 16]
    base_size: U64
    if_version: ExpectedVersion | None
    actor: Annotated[Actor | None, Omissible(b"\x80")]
    body: (
        DocumentBody
        | GroupBody
        | DeleteAccount
        | RevokeCredential
        | SuspendAccount
        | ResumeAccount
        | ActivateFormat
    )


@dataclass
class Changed:
    pass


@dataclass
class Unchanged:
    pass


class Rejection(IntEnum):
    CREDENTIAL_REVOKED = 0
    DOCUMENT_DELETED = 1
    VERSION_MISMATCH = 2
    STALE_BASE = 3
    TOO_MANY_GROUPS = 4
    ACCOUNT_DELETED = 5


@dataclass
class WriteContent:
    credential: U32
    write: Write
    outcome: Changed | Unchanged | Rejection
    previous_leaf_index: U64 | None


@dataclass
class EpochSignature:
    node: U32
    signature: Signature


@dataclass
class Activation:
    epoch: U64
    signatures: list[EpochSignature]


@dataclass
class Leaf:
    format_version: U8
    timestamp_ms: U64
    content: WriteContent | SignedManifest | Activation
