"""The client messages of docs/reference/wire-protocol.md."""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import Annotated

from .borsh import U8, U16, U32, U64, Omissible, Reader, encode_value, read_value
from .primitives import require
from .records import Hash, Object, Position, Signature, SignedManifest, Write


@dataclass(frozen=True)
class HeaderRead:
    object: Object


@dataclass(frozen=True)
class EntryRead:
    object: Object
    position: Position


@dataclass(frozen=True)
class AccessRead:
    object: Object
    position: Position


@dataclass(frozen=True)
class ListRead:
    object: Object
    start: Position
    limit: U32


@dataclass(frozen=True)
class MarkRead:
    object: Object
    fingerprint: Annotated[bytes, 3]


@dataclass(frozen=True)
class AccountsRead:
    object: Object
    limit: U32


@dataclass(frozen=True)
class TimeRead:
    object: Object


@dataclass(frozen=True)
class BlockRead:
    object: Object
    position: Position


@dataclass(frozen=True)
class BlocksRead(ListRead):
    pass


@dataclass(frozen=True)
class ReverseRead(ListRead):
    pass


@dataclass(frozen=True)
class SubgroupsRead(ListRead):
    pass


@dataclass(frozen=True)
class ChildrenRead(ListRead):
    pass


@dataclass(frozen=True)
class GrantsRead(ListRead):
    pass


Read = (
    HeaderRead
    | EntryRead
    | AccessRead
    | ListRead
    | MarkRead
    | AccountsRead
    | TimeRead
    | BlockRead
    | BlocksRead
    | ReverseRead
    | SubgroupsRead
    | ChildrenRead
    | GrantsRead
)


@dataclass
class RangeRead:
    start: U64
    count: U32


@dataclass
class HistoryRead:
    start: U64
    count: U32


@dataclass
class LeafRead:
    kind: RangeRead | HistoryRead


@dataclass
class ShardRequest:
    shard: U8
    known_size: U64 = 0
    reads: list[Read] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)
    leaf_read: LeafRead | None = None


@dataclass
class CertifiedRequest:
    nonce: Hash
    manifest_version: U64
    is_bulk: bool
    shards: list[ShardRequest]


@dataclass
class ConsistencyRequest:
    shard: U8
    from_size: U64
    to_size: U64


@dataclass
class ManifestRequest:
    pass


@dataclass
class StatusRequest:
    pass


@dataclass
class WatchRequest:
    node: U32


@dataclass
class ShardReads:
    shard: U8
    reads: list[Read]


@dataclass
class FollowUpRequest:
    nonce: Hash
    reads: list[ShardReads]


Request = (
    CertifiedRequest
    | ConsistencyRequest
    | ManifestRequest
    | StatusRequest
    | SignedManifest
    | WatchRequest
    | FollowUpRequest
)


class RequestClass(IntEnum):
    NARROWING = 0
    WRITE = 1
    RESTORE = 2
    READ = 3
    BULK = 4


@dataclass
class Schedule:
    request_class: RequestClass
    timeout_ms: U32


@dataclass
class RequestFrame:
    id: U64
    request: Request


@dataclass
class Head:
    shard: U8
    epoch: U64
    size: U64
    log_root: Hash
    state_root: Hash


@dataclass
class NodeSignature:
    node: U32
    shard_mask: U64
    signature: Signature


@dataclass
class Certificate:
    nonce_root: Hash
    heads_root: Hash
    signatures: list[NodeSignature]
    # One for each signature, or none.
    times: list[int] = field(default_factory=list)

    @classmethod
    def read_from(cls, reader: Reader) -> "Certificate":
        nonce_root, heads_root = reader.read_bytes(32), reader.read_bytes(32)
        count, time_count = reader.read_integer(2), reader.read_integer(2)
        require(time_count in (0, count), f"time_count is {time_count}, expected 0 or {count}")
        signatures = [read_value(NodeSignature, reader) for _ in range(count)]
        times = [reader.read_integer(8) for _ in range(time_count)]
        return cls(nonce_root, heads_root, signatures, times)

    def encode(self) -> bytes:
        counts = (encode_value(len(items), U16) for items in (self.signatures, self.times))
        times = (encode_value(time, U64) for time in self.times)
        signatures = map(encode_value, self.signatures)
        return b"".join([self.nonce_root, self.heads_root, *counts, *signatures, *times])


@dataclass
class IndexedLeaf:
    index: U64
    data: bytes


@dataclass
class ShardAnswer:
    head: Head
    linked_size: U64
    consistency_proof: list[Hash]
    state_proof: bytes
    write_leaf_indexes: list[U64 | None]
    leaves: list[IndexedLeaf]
    leaves_proof: list[Hash]


@dataclass
class CertifiedResponse:
    certificate: Certificate
    nonce_index: U32
    nonce_count: U32
    nonce_proof: list[Hash]
    heads_proof: list[Hash]
    answers: list[ShardAnswer]


@dataclass
class Overloaded:
    retry_after_ms: U32


@dataclass
class NotActive:
    pass


@dataclass
class Lagging:
    pass


@dataclass
class NoQuorum:
    pass


@dataclass
class StorageFailure:
    message: str


@dataclass
class Unauthorized:
    message: str


@dataclass
class Invalid:
    message: str


@dataclass
class NotRetained:
    pass


@dataclass
class Refused:
    shard_mask: U64
    refusal: (
        Overloaded
        | NotActive
        | Lagging
        | NoQuorum
        | StorageFailure
        | SignedManifest
        | Unauthorized
        | Invalid
        | NotRetained
    )


@dataclass
class ConsistencyResponse:
    proof: list[Hash]


@dataclass
class ReplicaStatus:
    shard: U8
    state: U8
    leader: U32 | None
    term: U64
    epoch: U64
    size: U64
    unapplied_entry_count: U64


@dataclass
class NodeStatus:
    node: U32
    incarnation: U64
    manifest_version: U64
    waiting_for: list[U32]
    missing_segment_count: U64
    replicas: list[ReplicaStatus]


@dataclass
class Pending:
    pass


@dataclass
class MemberState:
    is_down: bool


@dataclass
class GroupHints:
    reads: list[Read]


@dataclass
class StateProof:
    shard: U8
    proof: bytes


@dataclass
class StateProofs:
    proofs: list[StateProof]


@dataclass
class DetailedStatus:
    status: NodeStatus
    details: str


@dataclass
class MemberSlow:
    pass


@dataclass
class LearnerListVersion:
    version: U64


@dataclass
class HeadChecked:
    is_conflict: bool


@dataclass
class AncestorHints:
    chains: list[list[Object]]


Response = (
    CertifiedResponse
    | Refused
    | ConsistencyResponse
    | SignedManifest
    | NodeStatus
    | Pending
    | MemberState
    | GroupHints
    | StateProofs
    | DetailedStatus
    | MemberSlow
    | LearnerListVersion
    | HeadChecked
    | AncestorHints
)


@dataclass
class ResponseFrame:
    id: U64
    response: Response


@dataclass
class SizeStatement:
    cluster_id: Hash
    epoch: U64
    shards: U64
    sizes: list[U64]


@dataclass
class SignedSizes:
    signer: U32
    sizes: list[U64]
    signature: Signature


@dataclass
class AvoidedShare:
    node: U32
    percent: U8


@dataclass
class Endpoint:
    id: U32
    zone: str
    address: str


@dataclass
class Greeting:
    sizes: list[U64]
    statement: SignedSizes | None
    shares: Annotated[list[AvoidedShare] | None, Omissible()] = None
    has_complete_filter: Annotated[bool | None, Omissible()] = None
    learners: Annotated[list[Endpoint] | None, Omissible()] = None
    gateways: Annotated[list[Endpoint] | None, Omissible()] = None
