"""The three proofs of docs/reference/log-tree.md."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import pairwise

from .primitives import VerificationError, hash_parts, require

EMPTY_ROOT = hash_parts()


class _ProofReader:
    def __init__(self, hashes: Iterable[bytes]) -> None:
        self._hashes = iter(hashes)

    def read_hash(self) -> bytes:
        for value in self._hashes:
            return value
        raise VerificationError("log proof has too few hashes")

    def require_end(self) -> None:
        require(next(self._hashes, None) is None, "log proof has too many hashes")


def hash_leaf(data: bytes) -> bytes:
    return hash_parts(b"\0", data)


def hash_children(left: bytes, right: bytes) -> bytes:
    return hash_parts(b"\1", left, right)


def get_split_index(start: int, end: int) -> int:
    return start + (1 << (end - start - 1).bit_length() - 1)


def verify_inclusion(leaf: bytes, index: int, size: int, root: bytes, proof: list[bytes]) -> None:
    """Verify that `leaf` is at `index` in the tree `(size, root)`."""
    require(
        compute_inclusion_root(leaf, index, size, proof) == root, "inclusion proof: root mismatch"
    )


def compute_inclusion_root(leaf: bytes, index: int, size: int, proof: list[bytes]) -> bytes:
    """Return the root that `proof` leads to from `leaf` at `index` in a tree of `size` leaves."""
    reader = _ProofReader(reversed(proof))

    def hash_range(start: int, end: int) -> bytes:
        if end - start == 1:
            return hash_leaf(leaf)
        sibling, split = reader.read_hash(), get_split_index(start, end)
        if index < split:
            return hash_children(hash_range(start, split), sibling)
        return hash_children(sibling, hash_range(split, end))

    require(index < size, f"inclusion proof: index {index} is not below size {size}")
    root = hash_range(0, size)
    reader.require_end()
    return root


def verify_consistency(
    old_size: int, old_root: bytes, new_size: int, new_root: bytes, proof: list[bytes]
) -> None:
    """Verify that the tree `(new_size, new_root)` extends `(old_size, old_root)`."""
    reader = _ProofReader(reversed(proof))

    def hash_range(start: int, end: int) -> tuple[bytes, bytes]:
        if end == old_size:
            value = old_root if start == 0 else reader.read_hash()
            return value, value
        sibling, split = reader.read_hash(), get_split_index(start, end)
        if old_size <= split:
            old, new = hash_range(start, split)
            return old, hash_children(new, sibling)
        old, new = hash_range(split, end)
        return hash_children(sibling, old), hash_children(sibling, new)

    require(old_size <= new_size, f"consistency proof: size {new_size} is below {old_size}")
    if old_size == 0:
        require(old_root == EMPTY_ROOT, "consistency proof: old_root is not the empty root")
    if old_size == new_size:
        require(old_root == new_root, f"consistency proof: two roots at size {new_size}")
    elif old_size > 0:
        require(hash_range(0, new_size) == (old_root, new_root), "consistency proof: root mismatch")
    reader.require_end()


def verify_wire_consistency(
    old_size: int, old_root: bytes, new_size: int, new_root: bytes, proof: list[bytes]
) -> None:
    """Like `verify_consistency`, for the form in which a node sends `proof` to a client."""
    if old_size.bit_count() == 1 and old_size < new_size:
        require(proof[:1] == [old_root], "consistency proof: the first hash is not old_root")
        proof = proof[1:]
    verify_consistency(old_size, old_root, new_size, new_root, proof)


def verify_leaves(
    leaves: list[tuple[int, bytes]], size: int, root: bytes, proof: list[bytes]
) -> None:
    """Verify that each `(index, data)` of `leaves` is in the tree `(size, root)`."""
    computed = compute_leaves_root(leaves, size, proof)
    require(not leaves or computed == root, "multi-leaf proof: root mismatch")


def compute_leaves_root(leaves: list[tuple[int, bytes]], size: int, proof: list[bytes]) -> bytes:
    """Return the root that `proof` leads to from `leaves`, or no bytes if there are none."""
    reader = _ProofReader(proof)
    indexes = [index for index, _ in leaves]

    def hash_range(start: int, end: int) -> bytes:
        first = bisect_left(indexes, start)
        if first == bisect_left(indexes, end):
            return reader.read_hash()
        if end - start == 1:
            return hash_leaf(leaves[first][1])
        split = get_split_index(start, end)
        return hash_children(hash_range(start, split), hash_range(split, end))

    require(
        all(left < right for left, right in pairwise([*indexes, size])),
        f"multi-leaf proof: indexes must ascend strictly and be below size {size}",
    )
    root = hash_range(0, size) if leaves else b""
    reader.require_end()
    return root
