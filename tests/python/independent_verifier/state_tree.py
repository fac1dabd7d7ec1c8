"""The state proof of docs/reference/state-tree.md. Bit sequences are strings of "0" and "1"."""

from dataclasses import dataclass, field

from .borsh import Reader
from .primitives import hash_parts, require

KEY_BIT_COUNT = 528
VALUE_BYTES_MAX = 2048
EMPTY_ROOT = bytes(32)
Record = tuple[bytes, bytes]


@dataclass(frozen=True)
class Query:
    first: bytes
    last: bytes
    limit: int


@dataclass
class _Scan:
    """A query and its result so far."""

    first: str
    last: str
    limit: int
    records: list[Record] = field(default_factory=list)

    def is_active(self, bits: str) -> bool:
        is_in_range = self.first[: len(bits)] <= bits <= self.last[: len(bits)]
        return is_in_range and len(self.records) < self.limit


def _unpack_bits(data: bytes) -> str:
    return "".join(f"{byte:08b}" for byte in data)


def _pack_bits(bits: str) -> bytes:
    return bytes(int(bits[start : start + 8].ljust(8, "0"), 2) for start in range(0, len(bits), 8))


class _ProofReader(Reader):
    def __init__(self, proof: bytes) -> None:
        super().__init__(proof)
        self._flags: list[str] = []

    def read_flag(self) -> bool:
        if not self._flags:
            self._flags = list(_unpack_bits(self.read_bytes(1)))
        return self._flags.pop() == "1"

    def require_end(self) -> None:
        super().require_end()
        require("1" not in self._flags, "state proof: an unused flag is set")

    def read_subtree(self, position: str, scans: list[_Scan]) -> bytes:
        active = [scan for scan in scans if scan.is_active(position)]
        if not active:
            return self.read_bytes(32)
        if not self.read_flag():
            return self.read_branch(position, active)
        if self.read_flag():
            return self.read_leaf(self.read_extension(position, KEY_BIT_COUNT, active), active)
        bit_count = self.read_integer(2)
        require(len(position) < bit_count < KEY_BIT_COUNT, f"state proof: bit_count {bit_count}")
        return self.read_branch(self.read_extension(position, bit_count, active), active)

    def read_leaf(self, key_bits: str, active: list[_Scan]) -> bytes:
        key, value = _pack_bits(key_bits), self.read_bytes(self.read_integer(2))
        require(len(value) <= VALUE_BYTES_MAX, f"state proof: value of {len(value)} bytes")
        for scan in active:
            if scan.is_active(key_bits):
                scan.records.append((key, value))
        return hash_parts(b"\2", key, value)

    def read_branch(self, prefix: str, active: list[_Scan]) -> bytes:
        require(len(prefix) < KEY_BIT_COUNT, f"state proof: prefix of {len(prefix)} bits")
        bounds = (bound for scan in active for bound in (scan.first, scan.last))
        if all(bound.startswith(prefix + "0") for bound in bounds):
            right = self.read_bytes(32)
            left = self.read_subtree(prefix + "0", active)
        else:
            left = self.read_subtree(prefix + "0", active)
            right = self.read_subtree(prefix + "1", active)
        return hash_parts(b"\3", len(prefix).to_bytes(2, "little"), _pack_bits(prefix), left, right)

    def read_extension(self, position: str, bit_count: int, active: list[_Scan]) -> str:
        """Return `position` extended to `bit_count` bits."""
        predicted = min(scan.first for scan in active)[len(position) : bit_count]
        if not self.read_flag():
            return position + predicted
        literal = self.read_bytes(self.read_integer(1))
        bits = _unpack_bits(bytes(len(position) // 8) + literal).ljust(KEY_BIT_COUNT, "0")
        extension = bits[len(position) : bit_count]
        require(not literal.endswith(b"\0"), "state proof: literal ends in a zero byte")
        require(len(bits) == KEY_BIT_COUNT, "state proof: literal runs past the key")
        require(bits.count("1") == extension.count("1"), "state proof: bit outside the extension")
        require(extension != predicted, "state proof: literal equals the prediction")
        return position + extension


def _start_scans(queries: list[Query]) -> dict[Query, _Scan]:
    return {
        query: _Scan(_unpack_bits(query.first), _unpack_bits(query.last), query.limit)
        for query in queries
    }


def compute_state_root(queries: list[Query], proof: bytes) -> bytes:
    """Return the root that the non-empty `proof` of `queries` leads to."""
    return _ProofReader(proof).read_subtree("", list(_start_scans(queries).values()))


def verify_queries(root: bytes, queries: list[Query], proof: bytes) -> dict[Query, list[Record]]:
    """Return the records that `proof` proves at `root` for each of `queries`."""
    scans, reader = _start_scans(queries), _ProofReader(proof)
    if scans and root != EMPTY_ROOT:
        require(reader.read_subtree("", list(scans.values())) == root, "state proof: root mismatch")
    reader.require_end()
    return {query: scan.records for query, scan in scans.items()}
