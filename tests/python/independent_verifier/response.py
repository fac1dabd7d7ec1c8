"""The steps of "Verifying a response" in docs/reference/wire-protocol.md."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from . import log_tree
from .account_filter import build_mark_queries, proves_active
from .borsh import decode_value
from .certificate import verify_heads
from .keys import HEADER_POSITION, UNTRASH_POSITION, encode_key
from .messages import (
    AccessRead,
    AccountsRead,
    BlockRead,
    BlocksRead,
    CertifiedResponse,
    ChildrenRead,
    EntryRead,
    GrantsRead,
    Head,
    HeaderRead,
    HistoryRead,
    ListRead,
    MarkRead,
    RangeRead,
    Read,
    ReverseRead,
    ShardAnswer,
    ShardRequest,
    SubgroupsRead,
    TimeRead,
)
from .primitives import VerificationError, require
from .records import (
    BlockRecord,
    Entry,
    Header,
    HeaderFlag,
    IndexState,
    Leaf,
    Manifest,
    Object,
    Parent,
    Position,
    Status,
    WriteContent,
)
from .state_tree import Query, verify_queries

ACCESS_RECORD_LIMIT = 259
INDIRECT_GRANTS_MAX = 257
INDEX_STATE_KEY = encode_key(Object(7, bytes(32)), HEADER_POSITION)


@dataclass
class ObjectState:
    """The proven records of one read. `entries` are in key order."""

    header: Header | None
    entries: list[Entry]
    untrash_index: int | None = None
    # Whether a `MarkRead` proves that the account is not deleted.
    proves_active: bool = False
    blocks: list[BlockRecord] = field(default_factory=list)
    # Of a `ReverseRead`, whose `entries` are the reverse records.
    is_index_complete: bool = False

    @property
    def block(self) -> BlockRecord | None:
        return next(iter(self.blocks), None)

    @property
    def is_extended(self) -> bool:
        return self.header is not None and self.header.flags is not None

    def has_flag(self, flag: HeaderFlag) -> bool:
        return bool(self.header and self.header.flags and flag in self.header.flags)

    @property
    def status(self) -> Status:
        return self.header.status if self.header else Status.ACTIVE

    @property
    def version(self) -> int | None:
        return self.header.version if self.header else None

    @property
    def parent(self) -> Parent | None:
        return self.header.parent if self.header else None

    @property
    def has_expiry(self) -> bool:
        return any(entry.expires_at is not None for entry in self.entries)


@dataclass
class VerifiedAnswer:
    """One shard's result. `writes` holds `None` where the outcome is unknown."""

    head: Head
    reads: list[ObjectState]
    writes: list[WriteContent | None]
    leaves: dict[int, Leaf]


def verify_response(
    manifest: Manifest,
    nonce: bytes,
    requests: list[ShardRequest],
    response: CertifiedResponse,
    trusted_heads: Mapping[int, Head],
    *,
    is_saved: bool = False,
) -> list[VerifiedAnswer]:
    """Verify `response` to `requests`. Each answer must be linked to its shard's trusted head."""
    certificate = response.certificate
    log_tree.verify_inclusion(
        nonce,
        response.nonce_index,
        response.nonce_count,
        certificate.nonce_root,
        response.nonce_proof,
    )
    heads = [answer.head for answer in response.answers]
    ignored_count = verify_heads(manifest, certificate, heads, response.heads_proof)
    require(not is_saved or ignored_count == 0, "a saved response has an ignored signature")
    requests_by_shard = {request.shard: request for request in requests}
    verified = []
    for answer in response.answers:
        shard = answer.head.shard
        require(shard in requests_by_shard, f"shard {shard} was not requested")
        request = requests_by_shard[shard]
        reads_time = any(isinstance(read, TimeRead) for read in request.reads)
        require(bool(certificate.times) or not reads_time, "the certificate has no times")
        _verify_link(answer, trusted_heads.get(shard))
        reads = verify_reads(request.reads, answer.head, answer.state_proof)
        verified.append(VerifiedAnswer(answer.head, reads, *_verify_leaves(request, answer)))
    return verified


def _verify_link(answer: ShardAnswer, trusted: Head | None) -> None:
    head = answer.head
    size, root = (trusted.size, trusted.log_root) if trusted else (0, log_tree.EMPTY_ROOT)
    require(answer.linked_size == size, f"linked_size is {answer.linked_size}, expected {size}")
    log_tree.verify_wire_consistency(size, root, head.size, head.log_root, answer.consistency_proof)
    if trusted and size == head.size:
        require(trusted == head, f"two different heads at size {size}")


def _build_section_query(read: ListRead, section: int) -> Query:
    first, last = (Position(section, digest) for digest in (read.start.digest, b"\xff" * 32))
    return Query(encode_key(read.object, first), encode_key(read.object, last), read.limit)


def build_queries(read: Read) -> list[Query]:
    header = encode_key(read.object, HEADER_POSITION)
    match read:
        case HeaderRead():
            return [Query(header, header, 1)]
        case EntryRead(target, position):
            key = encode_key(target, position)
            return [Query(header, header, 1), Query(key, key, 1)]
        case AccessRead(target, position):
            key = encode_key(target, position)
            last = encode_key(target, Position(1, b"\xff" * 32))
            return [Query(header, last, ACCESS_RECORD_LIMIT), Query(key, key, 1)]
        case BlockRead(target, position):
            key = encode_key(target, Position(3, position.digest))
            return [Query(header, header, 1), Query(key, key, 1)]
        case BlocksRead():
            return [Query(header, header, 1), _build_section_query(read, 3)]
        case SubgroupsRead():
            return [Query(header, header, 1), _build_section_query(read, 1)]
        case ChildrenRead():
            return [Query(header, header, 1), _build_section_query(read, 128)]
        case GrantsRead(target, start, limit):
            prefix = bytes([target.digest[0] | 128]) + target.digest[1:8]
            page = ListRead(Object(7, prefix + bytes(24)), start, limit)
            return [Query(INDEX_STATE_KEY, INDEX_STATE_KEY, 1), _build_section_query(page, 0)]
        case ReverseRead(target):
            section = 6 if target.kind == 0 else 4
            return [Query(INDEX_STATE_KEY, INDEX_STATE_KEY, 1), _build_section_query(read, section)]
        case ListRead(target, start, limit):
            first = max(encode_key(target, start), encode_key(target, Position(1, bytes(32))))
            last = encode_key(target, Position(2, b"\xff" * 32))
            return [Query(header, header, 1), Query(first, last, limit)]
        case MarkRead(_, fingerprint):
            return build_mark_queries(fingerprint)
        case AccountsRead():
            raise VerificationError("this verifier does not support an Accounts read")
        case TimeRead():
            return []


def verify_reads(reads: list[Read], head: Head, state_proof: bytes) -> list[ObjectState]:
    """Verify the `state_proof` of an answer or of a follow-up at the certified `head`."""
    all_queries = [query for read in reads for query in build_queries(read)]
    results = verify_queries(head.state_root, all_queries, state_proof)
    states = []
    for read in reads:
        queries = build_queries(read)
        if isinstance(read, TimeRead):
            states.append(ObjectState(None, []))
            continue
        if isinstance(read, MarkRead):
            stage, bucket = (results[query][0][1] if results[query] else None for query in queries)
            is_active = proves_active(read.fingerprint, stage, bucket)
            states.append(ObjectState(None, [], proves_active=is_active))
            continue
        require(len(results[queries[0]]) < ACCESS_RECORD_LIMIT, "group grants are incomplete")
        records = dict(record for query in queries for record in results[query])
        header = records.pop(encode_key(read.object, HEADER_POSITION), None)
        untrash = records.pop(encode_key(read.object, UNTRASH_POSITION), None)
        state = ObjectState(None if header is None else decode_value(Header, header), [])
        if index_state := records.pop(INDEX_STATE_KEY, None):
            state.is_index_complete = decode_value(IndexState, index_state).is_complete
        if isinstance(read, BlockRead | BlocksRead):
            state.blocks = [decode_value(BlockRecord, records[key]) for key in sorted(records)]
        else:
            state.entries = [decode_value(Entry, records[key]) for key in sorted(records)]
        if untrash is not None:
            state.untrash_index = decode_value(Entry, untrash).added_index
        elif state.header and state.is_extended:
            state.untrash_index = state.header.link_index
        elif len(results[queries[0]]) > INDIRECT_GRANTS_MAX:
            state.untrash_index = state.version
        states.append(state)
    return states


def _verify_leaves(
    request: ShardRequest, answer: ShardAnswer
) -> tuple[list[WriteContent | None], dict[int, Leaf]]:
    encoded = [(leaf.index, leaf.data) for leaf in answer.leaves]
    log_tree.verify_leaves(encoded, answer.head.size, answer.head.log_root, answer.leaves_proof)
    leaves = {index: decode_value(Leaf, data) for index, data in encoded}
    for leaf in leaves.values():
        require(1 <= leaf.format_version <= 6, f"unknown format_version {leaf.format_version}")

    indexes = answer.write_leaf_indexes
    require(len(indexes) == len(request.writes), "write_leaf_indexes and writes differ in length")
    writes = [None if index is None else _get_write_content(leaves, index) for index in indexes]
    for expected, content in zip(request.writes, writes, strict=True):
        require(content is None or content.write == expected, "a leaf holds a different write")

    read_leaves = {}
    if request.leaf_read:
        read_leaves = _follow_leaf_read(request.leaf_read.kind, answer.head.size, leaves)
    require(leaves.keys() <= {*indexes, *read_leaves}, "a leaf was not requested")
    return writes, read_leaves


def _get_write_content(leaves: dict[int, Leaf], index: int) -> WriteContent:
    require(index in leaves, f"leaf {index} is missing")
    content = leaves[index].content
    if not isinstance(content, WriteContent):
        raise VerificationError(f"leaf {index} is not a write")
    return content


def _follow_leaf_read(
    read: RangeRead | HistoryRead, size: int, leaves: dict[int, Leaf]
) -> dict[int, Leaf]:
    require(read.start >= size or read.start in leaves, f"leaf {read.start} is missing")
    result: dict[int, Leaf] = {}
    index: int | None = read.start
    while index is not None and index in leaves and len(result) < read.count:
        result[index] = leaves[index]
        if isinstance(read, RangeRead):
            index += 1
        else:
            previous = _get_write_content(leaves, index).previous_leaf_index
            require(previous is None or previous < index, f"leaf {index} points to {previous}")
            index = previous
    return result
