# Import: never restoring a revoked grant, in bounded memory

## Problem

An import replays old grants by design. The state machine's rule against late writes covers only the last 131,072 leaves
of a shard, and the client reissues a write that breaks it. So a plain loop of `grant` calls restores every grant that was
revoked between two runs, or during one.

## The rule

These options were compared by reasoning; only the last two were built.

| option | defect |
| --- | --- |
| save the line offset and resume from it | a repeat restores everything; so does a resume, for a revocation ahead of the offset |
| write only if the grant is absent | a revoked grant is absent |
| `if_version = none` for each document | skips every document that has any other grant |
| read each document's header and history | a state proof for each document costs several times its leaf |
| a marker in the ledger instead of a local start | works from any machine, but leaves 64 permanent records in every change feed |
| read the log since a locally recorded start | restores revoked grants from another machine, or if the file is renamed and edited |
| **read all history; write with `base_size` = the size read; never reissue** | chosen |

Each revocation is then either below `base_size`, where the import has seen it, or at or above it, where the state machine
rejects the write. A revocation with the outcome `Unchanged` counts, because it can precede the row's first write.

The local start was built first. It recognized "the same import" by its rows or its path, and could raise a role from an
edited file. The [safety review](safety-review.md) replaced it. Without local state nothing orders two files, so an import
only lowers a role; a fixed prefix of the request id marks the grants of imports. `--since` is the explicit way to overwrite,
and repeating that command line is safe because the cursor does not move.

An empty ledger has no history, so a first import reads nothing more than before. A scan would make a small import into a
long log take hours, so beyond 8 leaves for each row the import reads its documents' histories instead. That threshold is an
estimate and was not measured.

## Sorting

Rows are sorted externally by shard and document digest. That finds conflicting rows exactly, and merges a document's rows
into one write: 4 million shuffled rows became 983,384 leaves. It also turns the check against the log into a merge join, so
neither side has to fit in memory. Peak memory in validation was 312 MiB for both 4 and 12 million rows.

## Speed

4 million rows, on a shared 32-core machine with a load average of 60 to 105, so wall times are pessimistic.

| validation, alternating runs | wall time | CPU |
| --- | --- | --- |
| one parsing thread, a sorting thread for each shard | 7.0, 6.8, 6.1 s | 12.2 s |
| blocks of whole records parsed by up to 12 threads | 2.4, 2.1, 1.4 s | 11.6 s |

The guess that one thread would parse 3 million rows/s was wrong by a factor of five. In the first design's profile the
allocator took about a quarter of the CPU, more than CSV parsing (10%) or hashing (4%); that is unchanged.

The whole import into five local nodes took 11.8 to 15.3 s, or 260,000 to 340,000 rows/s. It cost about 5 µs of client CPU for
each row, and about 4 µs on each of the five replicas. By extrapolation, 1 million rows/s needs 5 client cores and 1.4
cores on each of 15 nodes. That has not been measured on separate machines.

## Input

Variants of a sample file showed one silent difference: an id with decomposed accents is another id. Normalizing would break
the rule that ids are opaque, so the import warns. A trailing code fence was reported as an invalid principal; short rows now
have their own message.

## Figures of the first release

Measured for the first release with an optimized build on 4 million shuffled rows (UUID ids, about 4 grants for each document). The client and five
nodes shared 12 cores of a busy 32-core AMD EPYC VM.

| Work | Median of three runs | Worst | Rows/s | Client CPU | Client memory |
| --- | --- | --- | --- | --- | --- |
| `import` into an empty ledger | 7.8 s | 10.9 s | 510,000 | 17 s | 398 MiB |
| the same file again, which writes nothing | 2.3 s | 2.6 s | 1,700,000 | 14 s | 464 MiB |

[Benchmarks](reference-runs.md#storage) has the rate on 15 machines. Validation alone takes the same memory for 4 and for 12 million rows.
