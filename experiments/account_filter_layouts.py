"""Models the response bytes of layouts of the account filter for journal/account-filter.md."""

import bisect
import math
import random
import statistics
from collections import OrderedDict

# A node of the filter's trie: its depth and its prefix.
Node = tuple[int, int]
SLOT_COUNT = 1024
REFERENCE_BYTES = 3
# The probability that a check's group reads put one more hash into the cache.
GROUP_HASH_PROBABILITY = 0.9


def build_buckets(account_count: int, bit_count: int, length_max: int) -> dict[Node, int]:
    """Return the bytes of each bucket of at most `length_max` delta-coded fingerprints."""
    rng, sizes = random.Random(2), {}
    marks = sorted({rng.getrandbits(bit_count) for _ in range(account_count)})
    pending = [(0, 0)]
    while pending:
        depth, prefix = pending.pop()
        first, end = (value << bit_count - depth for value in (prefix, prefix + 1))
        bucket = marks[bisect.bisect_left(marks, first) : bisect.bisect_left(marks, end)]
        if len(bucket) > length_max:
            pending += [(depth + 1, 2 * prefix), (depth + 1, 2 * prefix + 1)]
            continue
        gaps = (mark - previous for previous, mark in zip([first, *bucket], bucket, strict=False))
        sizes[depth, prefix] = 3 + sum(max(1, math.ceil(gap.bit_length() / 7)) for gap in gaps)
    return sizes


class Connection:
    """A connection with an LRU cache of hashes and values."""

    def __init__(self, sizes: dict[Node, int], rng: random.Random) -> None:
        self.sizes, self.rng = sizes, rng
        self.cache: OrderedDict[object, None] = OrderedDict()

    def send_item(self, key: object, size: int) -> int:
        is_cached = self.cache.pop(key, False) is None
        self.cache[key] = None
        if len(self.cache) > SLOT_COUNT:
            self.cache.popitem(last=False)
        return REFERENCE_BYTES + (0 if is_cached else size)

    def send_proof(self, account_count: int) -> int:
        path_nodes: set[Node] = set()
        for _ in range(account_count):
            depth = prefix = 0
            while (depth, prefix) not in self.sizes:
                depth, prefix = depth + 1, 2 * prefix + self.rng.getrandbits(1)
                path_nodes.add((depth, prefix))
        siblings = {(depth, prefix ^ 1) for depth, prefix in path_nodes} - path_nodes
        leaves = path_nodes & self.sizes.keys()
        hash_bytes = sum(self.send_item(("hash", node), 32) for node in siblings)
        value_bytes = sum(4 + self.send_item(node, self.sizes[node]) for node in leaves)
        return hash_bytes + value_bytes + len(path_nodes) // 8

    def measure_checks(self, check_count: int) -> float:
        total_bytes = 0
        for _ in range(check_count):
            total_bytes += self.send_proof(1)
            if self.rng.random() < GROUP_HASH_PROBABILITY:
                self.send_item(self.rng.random(), 32)
        return total_bytes / check_count


def print_layout(name: str, sizes: dict[Node, int]) -> None:
    rng, restores, checks = random.Random(1), [], []
    for _ in range(20):
        connection = Connection(sizes, rng)
        restores.append(3 * sum(connection.send_proof(4) for _ in range(21)))
        connection.measure_checks(210)
        checks.append(connection.measure_checks(420))
    restore_kb, check_bytes = statistics.mean(restores) / 1000, statistics.mean(checks)
    print(f"{name:32} restore {restore_kb:4.0f} KB, check {check_bytes:4.0f} bytes")


def main() -> None:
    for count in (10_000, 200_000):
        print_layout(f"{count}: exact keys", dict.fromkeys(build_buckets(count, 40, 1), 36))
        for size in (32, 64, 256):
            depth = round(math.log2(count * 10 / 8 / size))
            blocks = {(depth, prefix): size for prefix in range(2**depth)}
            print_layout(f"{count}: Bloom, {size} bytes", blocks)
        for bit_count, length in ((24, 32), (24, 64), (24, 128), (24, 256), (26, 128)):
            name = f"{count}: {bit_count} bits, {length} marks"
            print_layout(name, build_buckets(count, bit_count, length))


if __name__ == "__main__":
    main()
