"""The signed structures, state records and log leaves of docs/reference/formats.md."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum, IntFlag
from functools import partial
from typing import Annotated

from .borsh import U8, U32, U64, Id, Omissible, Reader, encode_value, read_value
from .primitives import require

Hash = Annotated[bytes, 32]
PublicKey = Annotated[bytes, 32]
Signature = Annotated[bytes, 64]
BackfillId = Annotated[bytes, 16]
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
    is_chained: bool = False
    has_unconfirmed_recovery: bool = False

    @classmethod
    def read_from(cls, reader: Reader) -> "Manifest":
        cluster_id, version = read_value(Hash, reader), read_value(U64, reader)
        is_unconfirmed = reader.skip_prefix(_UNCONFIRMED_TAG)
        is_chained = is_unconfirmed or reader.skip_prefix(_CHAINED_TAG)
        layout = (read_value(schema, reader) for schema in _LAYOUT_SCHEMAS)
        manifest = cls(cluster_id, version, *layout)
        manifest.is_chained, manifest.has_unconfirmed_recovery = is_chained, is_unconfirmed
        if manifest.shard_count & _MOVES_FLAG:
            manifest.shard_count ^= _MOVES_FLAG
            manifest.move_history = read_value(MoveHistory, reader)
        return manifest

    def encode(self) -> bytes:
        header = self.cluster_id + encode_value(self.version, U64)
        if self.is_chained:
            header += _UNCONFIRMED_TAG if self.has_unconfirmed_recovery else _CHAINED_TAG
        flagged_count = self.shard_count | (_MOVES_FLAG if self.move_history else 0)
        layout = map(encode_value, (flagged_count, self.window, self.cells), _LAYOUT_SCHEMAS)
        trailer = encode_value(self.move_history) if self.move_history else b""
        return header + b"".join(layout) + trailer


_LAYOUT_SCHEMAS = (U8, U64, list[Cell])
_MOVES_FLAG = 0x80
_CHAINED_TAG = b"\x7f"
_UNCONFIRMED_TAG = b"\x7e"


@dataclass
class Identity:
    cluster_id: Hash
    member: Member


class TransitionReason(IntEnum):
    SILENT = 0
    HUNG_DISK = 1
    CRASH_LOOP = 2
    SLOW = 3
    SPREAD = 4
    OPERATOR = 5


@dataclass
class Transition:
    cluster_id: Hash
    cell: U32
    epoch: U64
    previous: Hash
    retired: U32
    successor: Identity
    successor_signature: Signature
    reason: TransitionReason


@dataclass
class EpochSignature:
    node: U32
    signature: Signature


@dataclass
class ChainLink:
    transition: Transition
    signatures: list[EpochSignature]

    @classmethod
    def read_from(cls, reader: Reader) -> "ChainLink":
        reader.read_tag(1)
        transition = read_value(Transition, reader)
        return cls(transition, [read_value(EpochSignature, reader) for _ in range(3)])

    def encode(self) -> bytes:
        return b"\0" + b"".join(map(encode_value, [self.transition, *self.signatures]))


@dataclass
class SignedManifest:
    """A `Chain`. Links follow the signature only if the manifest is chained."""

    value: Manifest
    signature: Signature
    links: list[ChainLink]

    @classmethod
    def read_from(cls, reader: Reader) -> "SignedManifest":
        value, signature = read_value(Manifest, reader), read_value(Signature, reader)
        links = read_value(list[ChainLink], reader) if value.is_chained else []
        return cls(value, signature, links)

    def encode(self) -> bytes:
        links = encode_value(self.links, list[ChainLink]) if self.value.is_chained else b""
        return self.value.encode() + self.signature + links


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


class HeaderFlag(IntFlag):
    BLOCKS = 1
    SUBGROUPS = 2
    RESTRICTED = 4
    LINK_INDEX = 8
    PARENT = 16


# Is added to the status of a header of format version 5.
EXTENSION_BIT = 4


@dataclass
class Header:
    status: Status
    last_leaf_index: U64
    version: U64 | None
    parent: Parent | None = None
    # `None` before format version 5.
    flags: HeaderFlag | None = None
    link_index: U64 | None = None

    @classmethod
    def read_from(cls, reader: Reader) -> "Header":
        is_extended, status = divmod(reader.read_tag(2 * EXTENSION_BIT), EXTENSION_BIT)
        header = cls(Status(status), reader.read_integer(8), read_value(U64 | None, reader))
        if is_extended:
            read_index, read_id = partial(reader.read_integer, 8), partial(read_value, Id, reader)
            flags = None if reader.is_at_end() else reader.read_integer(1)
            require(flags != 0, "a header without flags has a byte for them")
            header.read_extension(flags or 0, read_index, read_id)
        elif not reader.is_at_end():
            header.parent = read_value(Parent, reader)
        return header

    def read_extension(
        self, flags: int, read_index: Callable[[], int], read_id: Callable[[], str]
    ) -> None:
        """Set `flags`, and read the fields that they name."""
        require(flags < 2 * HeaderFlag.PARENT, f"unknown header flags {flags}")
        self.flags = HeaderFlag(flags)
        self.link_index = read_index() if HeaderFlag.LINK_INDEX in self.flags else None
        if HeaderFlag.PARENT in self.flags:
            require(self.link_index is not None, "a header has a parent and no link_index")
            self.parent = Parent(read_id(), self.link_index or 0)

    def encode(self) -> bytes:
        tag = self.status + (0 if self.flags is None else EXTENSION_BIT)
        data = bytes([tag]) + encode_value(self.last_leaf_index, U64)
        data += encode_value(self.version, U64 | None)
        if self.flags is None:
            return data + (encode_value(self.parent) if self.parent else b"")
        data += bytes([self.flags]) if self.flags else b""
        data += b"" if self.link_index is None else encode_value(self.link_index, U64)
        return data + (encode_value(self.parent.document) if self.parent else b"")


@dataclass
class BlockRecord:
    principal: Principal
    is_blocked: bool
    changed_index: U64


@dataclass
class IndexState:
    base_size_min: U64
    id: BackfillId
    is_complete: bool
    has_all_grants: bool
    has_all_children: bool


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
class SetRestrictedParent:
    document: Id
    ancestor_hints: list[Object]


@dataclass
class Block:
    principal: Principal


@dataclass
class Unblock:
    principal: Principal


@dataclass
class ClearRestrictedParent:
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
    changes: list[
        Grant
        | Revoke
        | Trash
        | Untrash
        | Delete
        | GrantUntil
        | SetParent
        | ClearParent
        | SetRestrictedParent
        | Block
        | Unblock
        | ClearRestrictedParent
    ]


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
class MemberEdge:
    group: Id
    member: Principal


@dataclass
class ChildEdge:
    child: Id
    parent: Id


Edge = MemberEdge | ChildEdge


@dataclass
class ConfirmAbsent:
    edge: Edge


@dataclass
class AddReverse:
    shard: U8
    edges: list[Edge]
    is_permanent: bool


@dataclass
class PrunedEdge:
    edge: Edge
    written_index: U64


@dataclass
class PruneReverse:
    shard: U8
    edges: list[PrunedEdge]


@dataclass
class Depart:
    ancestor: Id
    parent: Id | None
    documents: list[Id]


@dataclass
class ConfirmParent:
    document: Id


@dataclass
class PrunedDeparture:
    document: Id
    written_index: U64


@dataclass
class PruneDepartures:
    ancestor: Id
    documents: list[PrunedDeparture]


@dataclass
class BeginBackfill:
    shard: U8
    id: BackfillId


class IndexScope(IntEnum):
    MEMBERSHIPS = 0
    ALL = 1


@dataclass
class CompleteBackfill:
    shard: U8
    id: BackfillId
    scope: IndexScope


@dataclass
class IndexedDocument:
    document: Id
    prefixes: list[Annotated[bytes, 8]]


@dataclass
class IndexGrants:
    shard: U8
    documents: list[IndexedDocument]


@dataclass
class IndexBody:
    write: (
        AddReverse
        | ConfirmAbsent
        | PruneReverse
        | Depart
        | ConfirmParent
        | PruneDepartures
        | BeginBackfill
        | CompleteBackfill
        | IndexGrants
    )


@dataclass
class Actor:
    principal: Principal


@dataclass
class CheckedActor:
    principal: Principal
    role: Role
    grantee: Principal
    valid_until_ms: U64


@dataclass
class ExpectedVersion:
    version: U64 | None


@dataclass
class Write:
    request_id: Annotated[bytes, 16]
    base_size: U64
    if_version: ExpectedVersion | None
    actor: Annotated[Actor | None, Omissible(b"\x80")]
    # At most one of the two is present.
    checked_actor: Annotated[CheckedActor | None, Omissible(b"\x81")]
    body: (
        DocumentBody
        | GroupBody
        | DeleteAccount
        | RevokeCredential
        | SuspendAccount
        | ResumeAccount
        | ActivateFormat
        | IndexBody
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
    HAS_DEPARTURES = 6
    PARENT_CHANGED = 7
    CONTENDED = 8
    PRESENT = 9
    EXPIRED = 10


@dataclass
class WriteContent:
    credential: U32
    write: Write
    outcome: Changed | Unchanged | Rejection
    previous_leaf_index: U64 | None


@dataclass
class Activation:
    epoch: U64
    signatures: list[EpochSignature]


@dataclass
class RecordedMembers:
    manifest: SignedManifest


@dataclass
class Voter:
    pass


@dataclass
class Spare:
    cell: U32 | None


@dataclass
class Learner:
    cell: U32


@dataclass
class Gateway:
    pass


@dataclass
class SignedEnrollment:
    cluster_id: Hash
    host: U32
    last_id: U32
    zone: str
    address: str
    peer_address: str
    role: Voter | Spare | Learner | Gateway
    signature: Signature


@dataclass
class SignedRemoval:
    cluster_id: Hash
    host: U32
    signature: Signature


@dataclass
class SignedHold:
    manifest: Manifest
    previous: Hash
    signature: Signature


@dataclass
class SignedRelease:
    cluster_id: Hash
    version: U64
    signature: Signature


@dataclass
class Membership:
    command: (
        RecordedMembers
        | SignedEnrollment
        | SignedRemoval
        | Transition
        | ChainLink
        | SignedHold
        | SignedRelease
    )


@dataclass
class Padding:
    pass


@dataclass
class Leaf:
    format_version: U8
    timestamp_ms: U64
    content: WriteContent | SignedManifest | Activation | Membership | Padding
