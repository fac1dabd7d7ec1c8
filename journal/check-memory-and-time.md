# Valid requests exhausted the agent's memory and threads

[shared-ancestor-budget.md](shared-ancestor-budget.md) changes what a read of an ancestor counts, and [concurrent-read-memory.md](concurrent-read-memory.md) bounds the other reads.

Found by an independent model. All input was within the documented limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One check of a member of 256 groups below 16 folders took 4 s of CPU. A batch ignored its timeout and SIGTERM. | Each of 4,352 grants was ranked twice, and each rank scanned all grants once for each pair of links. The call never yielded. | Only a root's grants are scanned, and a grant that cannot beat the best is not ranked. A call yields and looks at its deadline after each MiB of records. |
| One batch took 4.4 GiB, and eight small ones 1.7 GiB. | Rounds and the agent's limiter counted reads and checks. A read returns up to 85 KB, and a check keeps 17 of them. | `CheckBudget` counts bytes, for all batches together. |
| Eight batches that waited for a stopped cell delayed all others. | Each held an eighth of the limiter until its timeout. | Pending reads count in a pool of their cell. The limiter counts only the items' own bytes, and small batches have their own. |
| 600 AuthZEN bodies of 31 KB took over 3 GiB. | An item `{}` inherits two ids, and only its three bytes counted. | Its expanded size counts as a pending body. |
| Eight callers that stopped reading made all large requests `overloaded` for good. | Only reads had a timeout. | A write that makes no progress for 120 s closes the connection. |
| Four nested bodies took 590 MiB. | Serde's tagged enum built a tree of the whole write. | The values stay JSON text until `kind` is known. |
| Histories and `acls` had no bound. | Both were collected before they were sent, `acls` 256 at a time. | A history waits in a temporary file. Only listings of one page run 256 at a time, and longer ones are streamed, four at a time. |

## The budget

A record's size is unknown until it arrives, so a pending read counts with its largest result, and a held record with its real size.
A call whose records exceed its share restarts its least advanced checks. That is safe, because a restarted check is a new check within
the same call. I considered three other designs, and built none:

- Reserving a check's worst case, about 6 MB, would leave room for 100 checks at a time.
- Waiting for memory while holding records can deadlock.
- One pool for all pending reads fills with those of a stopped cell.

## Mistakes on the way

- The first yield was unconditional. The engine's test harness polls a call only after an event, so two of its tests saw no result.
- The queue of unstarted checks no longer counted the sampled ones, so a round held 257 checks with 256 groups, and an existing test
  failed. A waiting step now counts with its first step, like a new check.
- The first test of the CPU time passed without the fix: its timeout of 5 s ended the checks before their memberships arrived.

## Tests

`tests/python/test_agent_memory.py`, `test_agent_long_reads.py` and `test_agent_batch_isolation.py`. Each of their tests fails on the earlier
program, except `test_batch_that_outlasts_its_timeout_fails_each_undecided_check`, which I did not run on it. The send timeout has a unit
test in virtual time, because it lasts 120 s.

With 17 nested documents of 256 distinct groups with 256-byte ids, the peak was 520 to 646 MiB for 16 batches of 10,000 checks, 24 on the
top document alone, 9 of 1,024, and 600 of 2. The batches that timed out did so at most 0.9 s late.

## Cost

A batch now has at most about 950 reads of documents in flight, so a large one takes more rounds. Dev profile, two cells, a load average
near 100, two alternating runs:

| Workload | Before | After |
| --- | --- | --- |
| 256 checks | 10 ms | 9 to 10 ms |
| 10,000 checks | 80 to 99 ms | 154 to 158 ms |
| 10,000 checks with 2 groups | 211 to 227 ms | 344 to 424 ms |
| 32 concurrent batches of 10,000 | 1.7 to 1.9 s | 4.5 to 4.6 s |

A listing of 256 grants or more in `acls` reads its first page twice. A history without a proof is sent in chunks, and needs `TMPDIR` above 4 MiB.

## What remains

- A history with a proof is one JSON value that the verifier builds in memory, and a reconciliation keeps the set of the groups and
  accounts that it has reported. I did not try to bound either.
- Single checks, listings and histories are bounded for each request, and not together. The library's batches have a budget only
  with `with_check_budget`.
- A full budget delays every batch. Beside the 600 batches above, one of 100 plain checks waited 23 s. Sixteen batches of 10,000 that wait
  for a stopped cell fill the limiter for batches of over 256 checks.
