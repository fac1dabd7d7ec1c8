# The state tree is a binary trie whose branches commit to their prefixes

## Problem

A restore asks for 256 checks. Each needs a document's header, all its group grants, one direct grant
or its absence, and the absence of an account tombstone. Proof bytes limit the herd first, then the CPU
to prove and verify. Replicas with different histories, such as one built from a snapshot, must reach the
same root.

## Options

Only the binary trie was built here. The Jellyfish figures come from the prototype measurements that
preceded this code (4 million keys, one key a proof). The other rows are arithmetic.

| Tree | Proof | Update | Verdict |
| --- | --- | --- | --- |
| Path-compressed binary trie, prototype | 735 B; prove 2 to 3 µs, verify 4 µs | 6 to 10 µs | Chosen. |
| Jellyfish (`jmt` 0.12) | 1,518 B; prove 36 µs, verify 9 µs | 49 to 59 µs | It hashes the whole key, which scatters an object's records: a check needs a path for each, and a listing cannot be proven complete. |
| Sparse Merkle tree | The same hashes, plus a bitmap of empty siblings | About 250 more hashes | The records of an object share 270 key bits, and each of those levels is hashed. |
| Prolly tree, fan-out 32, flat node hashes | 4 levels x 31 hashes = 4 KB at a million records | Four 1 KB hashes | Six times the bytes. Binary hashing inside nodes would fix that, but then it is a binary tree with a chunking rule, and hashed keys already balance a trie. |

## Decisions within the trie

Sizes are for 762,000 records a shard.

- **A branch hash includes its prefix.** Otherwise an absence proof must descend to a leaf to show the
  skipped bits: about 20 hashes to prove that no account was ever deleted. Now that proof is 69 bytes
  alone, and nothing beside a document check. Two child hashes need a second SHA-256 block anyway, and
  prefixes of up to 52 bytes fit in it.
- **Every query is a range with a limit**, so one verifier covers presence, absence, listings and
  snapshot chunks.
- **The queries steer both sides.** The proof does not say which subtrees it prunes, so an omission cannot
  be expressed. A typical branch costs one flag bit.
- **Key bits are copied from the queries**, which saves two 66-byte keys in each allowed check.
- **One proof for each shard.** A check takes 703 B alone, 614 B in a batch of 4 and 479 B in a batch of 64.
  The floor for one check is about 690 B: 19.5 hashes and 63 B of values.
- **One valid encoding.** Equivalent encodings would give no wrong answer, but rejecting them lets the
  tests demand that every changed bit fails.

Hashing a value separately would save 14 B when a neighbor's grant proves a denial, and cost a
compression for every leaf. It was rejected.
