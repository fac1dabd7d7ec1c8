# Import: never restoring a revoked grant, in bounded memory

## Problem

An import replays old grants by design. The state machine's rule against late writes covers only the last 131,072 leaves
of a shard, and the client reissues a write that breaks it. So a plain loop of `grant` calls restores every grant that was
revoked between two runs, or during one.

## The rule

These options were compared by reasoning; only the last was built.

| option | defect |
| --- | --- |
| save the line offset and resume from it | a repeat restores everything; so does a resume, for a revocation ahead of the offset |
| write only if the grant is absent | a revoked grant is absent |
| `if_version = none` for each document | skips every document that has any other grant |
| read each document's header and history | a state proof for each document costs several times its leaf |
| a marker in the ledger instead of a local start | works from any machine, but leaves 64 permanent records in every change feed |
| **read the log since the start; write with `base_size` = the size read; never reissue** | chosen |

Each revocation is then either below `base_size`, where the import has seen it, or at or above it, where the state machine
rejects the write. Three details mattered:

- A revocation with the outcome `Unchanged` counts, because it can precede the row's first write.
- The start is taken before validation, which lasts minutes on a large file.
- "The same import" means the same rows *or* the same path. With rows alone, fixing one line resets the start; with the path
  alone, a rename does. An edited file must still be able to narrow a role that it wrote itself, so request ids carry a
  tag of the file's version.

A `--restart` flag was rejected: resuming means repeating the command line, which would reset the start each time.
`--forget` is a separate run that writes nothing.

Five mutations were tried: ignoring `Unchanged`, letting the client reissue, always skipping the log read after a batch, taking
the newer start, and letting an old version inherit a newer one's tag. The tests caught four. The fifth survived because the
test repeated the old version under another path; it now uses the same path, and catches it.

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
