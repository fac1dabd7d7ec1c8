"""The decoder of "Compact responses" in docs/reference/wire-protocol.md.

Its result is not yet verified.

It is for a client that sends no declaration.
"""

import dataclasses
import uuid
from itertools import accumulate

from .borsh import U64, Id, Reader, encode_value, read_value
from .keys import hash_principal
from .log_tree import compute_inclusion_root, compute_leaves_root, get_split_index, hash_children
from .messages import (
    Certificate,
    CertifiedRequest,
    CertifiedResponse,
    Head,
    IndexedLeaf,
    NodeSignature,
    ResponseFrame,
    ShardAnswer,
    ShardRequest,
    StateProof,
    StateProofs,
)
from .primitives import VerificationError, require
from .records import (
    EXTENSION_BIT,
    Entry,
    Group,
    Header,
    Parent,
    Principal,
    Role,
    Service,
    Status,
    User,
    Write,
)
from .response import build_queries
from .state_tree import compute_state_root

COMPACT_TAG = 255
RELATIVE_TAG = 254
STATE_PROOFS_TAG = 253
ABSENT_HASHES = list(accumulate([bytes(32)] * 6, lambda child, _: hash_children(child, child)))
UUID_PRINCIPALS: dict[int, type[User | Service | Group]] = {0x81: User, 0x82: Service, 0x84: Group}
# The hashes of complete subtrees, by their first leaf and the leaf after their last.
Subtrees = dict[tuple[int, int], bytes]


def _list_subtrees(start: int, end: int) -> list[tuple[int, int]]:
    """Return the maximal complete subtrees of the leaves from `start` to `end`."""
    if start == end:
        return []
    size = 1 << (end - start).bit_length() - 1
    while start % size:
        size //= 2
    return [(start, start + size), *_list_subtrees(start + size, end)]


def _hash_range(subtrees: Subtrees, start: int, end: int) -> bytes:
    if (start, end) in subtrees:
        return subtrees[start, end]
    split = get_split_index(start, end)
    return hash_children(_hash_range(subtrees, start, split), _hash_range(subtrees, split, end))


def _prove_consistency(subtrees: Subtrees, old_size: int, start: int, end: int) -> list[bytes]:
    if end == old_size:
        return [subtrees[start, end]]
    split = get_split_index(start, end)
    left, right = (start, split), (split, end)
    child, sibling = (left, right) if old_size <= split else (right, left)
    return [*_prove_consistency(subtrees, old_size, *child), _hash_range(subtrees, *sibling)]


def _compute_root(proof: list[bytes], old_size: int, start: int, end: int) -> bytes:
    require(len(proof) > 0, "consistency proof has too few hashes")
    if end == old_size:
        return proof[-1]
    split = get_split_index(start, end)
    if old_size <= split:
        return hash_children(_compute_root(proof[:-1], old_size, start, split), proof[-1])
    return hash_children(proof[-1], _compute_root(proof[:-1], old_size, split, end))


class _CompactReader(Reader):
    def read_varint(self, limit: int = 1 << 64) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.read_integer(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require((byte > 0 or shift == 0) and value < limit, f"invalid varint {value}")
                return value
        raise VerificationError("varint has more than 10 bytes")

    def read_index(self) -> int | None:
        value = self.read_varint((1 << 64) + 1)
        return value - 1 if value else None

    def read_hashes(self, dictionary: list[bytes]) -> list[bytes]:
        count, mask = self.read_varint(), self.read_varint()
        require(mask.bit_length() <= count, f"mask {mask} has a bit beyond {count} hashes")
        return [
            dictionary[self.read_varint(len(dictionary))]
            if mask >> index & 1
            else self.read_bytes(32)
            for index in range(count)
        ]

    def read_subtrees(self, start: int, end: int) -> Subtrees:
        return {subtree: self.read_bytes(32) for subtree in _list_subtrees(start, end)}

    def read_leaves(self, answer: ShardAnswer, writes: list[Write]) -> None:
        size = answer.head.size
        for _ in range(self.read_varint(1 << 16)):
            distance = self.read_index()
            answer.write_leaf_indexes.append(None if distance is None else size - distance)
        for _ in range(self.read_varint(1 << 16)):
            index, data = size - self.read_varint(size + 1), self.read_bytes(self.read_varint())
            if write_number := self.read_varint(len(writes) + 1):
                data += encode_value(writes[write_number - 1]) + self.read_bytes(self.read_varint())
            answer.leaves.append(IndexedLeaf(index, data))

    def read_uuid(self) -> str:
        return str(uuid.UUID(bytes=self.read_bytes(16)))

    def read_header(self) -> bytes:
        is_newest, flags = divmod(self.read_integer(1), 0x80)
        has_trailer = flags & 0x40
        is_extended, status = divmod(flags & 0x1F if has_trailer else flags, EXTENSION_BIT)
        require(is_extended <= 1, f"unknown header tag {flags}")
        index = self.read_varint()
        header = Header(Status(status), index, index if is_newest else self.read_index())
        read_id = self.read_uuid if flags & 0x20 else lambda: read_value(Id, self)
        if is_extended:
            header_flags = self.read_integer(1) if has_trailer else 0
            header.read_extension(header_flags, self.read_varint, read_id)
        elif has_trailer:
            header.parent = Parent(read_id(), self.read_varint())
        return _encode_record(header)

    def read_entry(self) -> bytes:
        digest_bytes, role = divmod(self.read_tag(33 * 5), 5)
        added_index = self.read_index()
        expires_at = self.read_varint() if self.skip_prefix(b"\x40") else None
        tag = self.read_integer(1)
        if tag in UUID_PRINCIPALS:
            principal = UUID_PRINCIPALS[tag](self.read_uuid())
        else:
            self._offset -= 1
            principal = read_value(Principal, self)
        entry = Entry(principal, Role(role - 1) if role else None, added_index, expires_at)
        return hash_principal(principal)[32 - digest_bytes :] + _encode_record(entry)


def _encode_record(record: Header | Entry) -> bytes:
    value = encode_value(record)
    return len(value).to_bytes(2, "little") + value


class CompactDecoder:
    """The state of one connection."""

    def __init__(self, shard_count: int) -> None:
        self._shard_count = shard_count
        self._shard_mask = 0
        self._time = 0
        self._heads: dict[int, tuple[Head, Subtrees]] = {}
        self._cache: dict[int, bytes] = {}
        self._referenced_slots: set[int] = set()
        self._hand = 0

    def decode_frame(self, data: bytes, request: CertifiedRequest) -> tuple[ResponseFrame, int]:
        """Decode the compact `data` that answers `request` into a frame and its credit."""
        reader = _CompactReader(data)
        frame_id, is_relative = reader.read_integer(8), reader.read_integer(1) == RELATIVE_TAG
        credit = reader.read_varint(1 << 32)
        root_bytes = 0 if is_relative else 32
        certificate = Certificate(reader.read_bytes(root_bytes), reader.read_bytes(root_bytes), [])
        requests = {item.shard: item for item in request.shards} if is_relative else None
        is_timed, signature_count = divmod(reader.read_varint(512), 256)
        for _ in range(signature_count):
            node = reader.read_varint(1 << 32)
            self._shard_mask ^= reader.read_varint()
            certificate.signatures.append(
                NodeSignature(node, self._shard_mask, reader.read_bytes(64))
            )
            if is_timed:
                self._time ^= reader.read_varint()
                certificate.times.append(self._time)
        response = CertifiedResponse(
            certificate,
            nonce_index=reader.read_varint(1 << 32),
            nonce_count=reader.read_varint(1 << 32),
            nonce_proof=reader.read_hashes([]),
            heads_proof=reader.read_hashes(ABSENT_HASHES),
            answers=[self._read_answer(reader, requests) for _ in range(reader.read_varint(256))],
        )
        reader.require_end()
        if is_relative:
            certificate.nonce_root = compute_inclusion_root(
                request.nonce, response.nonce_index, response.nonce_count, response.nonce_proof
            )
            heads = [(item.head.shard, encode_value(item.head)) for item in response.answers]
            certificate.heads_root = compute_leaves_root(
                heads, self._shard_count, response.heads_proof
            )
        return ResponseFrame(frame_id, response), credit

    def decode_state_proofs(self, data: bytes) -> tuple[ResponseFrame, int]:
        """Decode the compact `data` that answers a follow-up into a frame and its credit."""
        reader = _CompactReader(data)
        frame_id, _ = reader.read_integer(8), reader.read_integer(1)
        credit = reader.read_varint(1 << 32)
        proofs = [
            StateProof(reader.read_integer(1), self._read_state_proof(reader))
            for _ in range(reader.read_varint(256))
        ]
        reader.require_end()
        return ResponseFrame(frame_id, StateProofs(proofs)), credit

    def _read_answer(
        self, reader: _CompactReader, requests: dict[int, ShardRequest] | None
    ) -> ShardAnswer:
        head, frontier, linked_size, proof = self._read_head(reader)
        self._heads[head.shard] = dataclasses.replace(head), frontier
        answer = ShardAnswer(head, linked_size, proof, self._read_state_proof(reader), [], [], [])
        request = (requests or {}).get(head.shard, ShardRequest(head.shard))
        if not head.state_root:
            queries = [query for read in request.reads for query in build_queries(read)]
            head.state_root = compute_state_root(queries, answer.state_proof)
        if reader.read_tag(2):
            if requests is None:
                answer.write_leaf_indexes = read_value(list[U64 | None], reader)
                answer.leaves = read_value(list[IndexedLeaf], reader)
            else:
                reader.read_leaves(answer, request.writes)
            answer.leaves_proof = reader.read_hashes(list(frontier.values()) or proof)
        return answer

    def _read_head(self, reader: _CompactReader) -> tuple[Head, Subtrees, int, list[bytes]]:
        shard, tag = reader.read_integer(1), reader.read_tag(7)
        require(tag != 4, f"shard {shard} has no declared frontier")
        if tag in (0, 3):
            epoch, size, linked_size = (reader.read_varint() for _ in range(3))
            state_root, proof = reader.read_bytes(32), reader.read_hashes([])
            require(
                tag == 0 or 0 < linked_size < size, f"invalid link from {linked_size} to {size}"
            )
            log_root = _compute_root(proof, linked_size, 0, size) if tag else reader.read_bytes(32)
            return Head(shard, epoch, size, log_root, state_root), {}, linked_size, proof
        require(shard in self._heads, f"shard {shard} has no previous head")
        old, frontier = self._heads[shard]
        if tag == 1:
            return old, frontier, old.size, []
        if tag == 6:
            head = dataclasses.replace(old, state_root=reader.read_bytes(32))
            return head, frontier, old.size, []
        size, state_root = old.size + reader.read_varint(), reader.read_bytes(0 if tag == 5 else 32)
        require(0 < old.size < size < 1 << 64, f"invalid extension from {old.size} to {size}")
        subtrees = frontier or reader.read_subtrees(0, old.size)
        subtrees |= reader.read_subtrees(old.size, size)
        head = Head(shard, old.epoch, size, _hash_range(subtrees, 0, size), state_root)
        frontier = {subtree: _hash_range(subtrees, *subtree) for subtree in _list_subtrees(0, size)}
        return head, frontier, old.size, _prove_consistency(subtrees, old.size, 0, size)

    def _insert_into_cache(self, value: bytes) -> None:
        slot = len(self._cache)
        if slot == 1024:
            while self._hand in self._referenced_slots:
                self._referenced_slots.remove(self._hand)
                self._hand = (self._hand + 1) % 1024
            slot, self._hand = self._hand, (self._hand + 1) % 1024
        self._cache[slot] = value

    def _read_state_proof(self, reader: _CompactReader) -> bytes:
        proof = b""
        while True:
            length, kind = divmod(reader.read_varint(), 8)
            proof += reader.read_bytes(0 if kind == 1 else length)
            match kind:
                case 0:
                    return proof
                case 1 | 2:
                    slot = length if kind == 1 else reader.read_varint(1024)
                    require(slot in self._cache, f"slot {slot} is empty")
                    self._referenced_slots.add(slot)
                    proof += self._cache[slot]
                case 3:
                    proof += reader.read_header()
                case 4:
                    proof += reader.read_entry()
                case 5 | 6:
                    value = reader.read_bytes(reader.read_varint(2051) if kind == 5 else 32)
                    self._insert_into_cache(value)
                    proof += value
                case _:
                    raise VerificationError(f"unknown segment kind {kind}")
