# Three kinds of request had no common bound, and stalled batches delayed others

The bound on short listings caused a regression, which [acls-stopped-cell-probes.md](acls-stopped-cell-probes.md) fixes.

Found by independent models. This continues [concurrent-read-memory.md](concurrent-read-memory.md), which has the budget for single checks that was undone.
All figures are from the dev profile, at a load average near 70, except that "before" is a release build where it says f50f75f.

## Single checks

900 checks below 16 folders with 256 groups took over 1 GiB, because only batches had a budget. The first budget counted every check, and every ancestor in full.

Now each check has 256 KiB of its own, so a plain check never waits, whatever the others do. The budget remembers the ancestors' sizes, so that covers 16 small ones.
A larger step reserves its excess from 256 MiB. If only its hinted reads do not fit, it omits them. Otherwise the check drops its records, and waits in order of arrival
for at least twice the step.

The scripts that showed the two regressions of the first budget pass:

| Load | Result |
| --- | --- |
| 900 callers wait for a paused cell below 6 large folders | 1,214 plain checks, none failed, median 51 ms |
| 1,500 callers, 8 folders, a round trip of 60 ms | no failure, p99 0.60 s, against 0.57 s for 55389f5, which has no budget |

Cost: large checks that wait for a stopped cell can delay other large checks until their timeout. With its many groups, such a check usually needs every cell anyway.

## Short listings

Each `/v1/acls` request held 256 listings that did not count. Refusing them would abort responses, and waiting could deadlock. But reading ahead is optional, so each
listing beyond the first now reserves its largest size, and keeps its real one. Without memory, the request reads fewer ahead. Half of the 1 GiB stays for long listings,
which would be refused.

Cost: about 3,000 short listings are in progress in all requests together. Callers that stop reading can slow the others to one listing at a time.

## Changed groups and accounts

The agent collected all pages, and then built the JSON. Each list now waits in a temporary file, as a history does, and deferred accounts are read once they fill a batch.
The keys by which each is reported once stay in memory, and count in the 1 GiB. For 80,000 groups and a response of 41 MB, the agent grew by 101 MB (f50f75f), and now by 28 MB.

The expected failure had 20,000 groups, whose 10 MB are less than the fixed buffers of about 15 MB. So it still failed with the fix, and now has 100,000.

Cost: a list of over 4 MiB needs `TMPDIR`, and a reconciliation whose result exceeds 128 KiB can be `overloaded`.

## Batches that wait for a stopped cell

Seventeen batches of 10,000 checks filled the limiter until their timeout. I considered three designs that I did not build:

- A limiter for each cell of the documents misses the cells of ancestors and groups, and a batch of two cells holds the healthy one's share.
- Failing the stalled checks early fails batches that would outlast an election.
- Requeuing a stalled batch loses the results of its healthy checks.

While batches wait for a cell that has certified no nonce for 1 s, a queued batch is also tried in a further pool of 32 MiB. The attempt ends as soon as a check needs that cell,
and the batch keeps its position in the queue. So no batch fails that would have succeeded, and a cell that is wrongly taken for stalled costs only an attempt.

A batch that needs the stopped cell still waits in the queue, and is `overloaded` as a whole at its timeout.

## Tests

These failed before their fixes:

- `test_concurrent_single_checks_stay_within_the_budget_of_batches` in `tests/python/test_agent_memory.py`
- `test_agent_listing_memory.py`
- `test_changed_groups_of_a_reconciliation_are_not_held_in_memory` in `test_agent_long_reads.py`
- both `test_full_batches_*` in `test_agent_batch_isolation.py`

None measures the memory of changed accounts. There is no format or wire change.

## What remains: a folder that gains groups

A repeated read of an ancestor counts its last size. When 16 folders gained 256 groups during 8 batches, the agent took 1,578 MiB. Single checks count in the same way.
Two attempts failed, and neither is in the code:

| Attempt | Peak |
| --- | --- |
| A result that exceeds what its read counted is dropped, and its check restarts. | 660 MiB in one run, against 480 MiB if the groups precede the batches. Over 1 GiB in the next. |
| The first such result cancels all pending reads of its batch, and restarts their checks. | 699 to 965 MiB in three runs, and over 1 GiB in three. |

My guess, which I did not measure, is that the rest are responses that were requested already. The driver reads and verifies them however many wait for their calls.
The client sends the same reads whether or not the folder is about to grow, and counting each in full made plain batches time out. So a bound needs a read that
states its largest result, which changes the wire, or a driver that stops reading without taking the node for silent. I built neither.

`tests/python/test_known_growing_folders.py` is the expected failure.
