# Reconciliations in the background

## Problem

[At a billion records](reference-runs.md#reconciliation), 1,011 to 5,000 of 12,000 reconciliations differed from the expected result. Beside them the fleet's
check p99 rose from about 0.25 to 2.0 s, where twice is allowed, and half of their requests were retries.

## The differences came from the interrupted preparation

The case was repeated at 1/250: 4 million records, 240 servers that list every document once, and four parts of 400,000 writes, killed after 174,028.
A script took the written documents from the log, and predicted how many servers must then differ.

| Preparation | `--writes` given | Predicted | Reported |
| --- | --- | --- | --- |
| interrupted | 80,000 | 122 | 122 |
| interrupted | 152,000 | 126 | 126 |
| then completed | 400,000 | 0 | 0 |
| completed | 80,000 | about 100, as 5,000 of 12,000 | 98 |

A first attempt, with staggered writers on a busier machine, gave 240 against a predicted 223 and 228. It did not check that the writes to groups and accounts were complete,
and one missing write there changes every server's result. The benchmark now prints differences, and refuses a preparation of which any part has not finished.

In another run, 200 servers reconciled 40,000 documents each on two shards, with three pages of changed groups and accounts on each, while two nodes were killed.
They retried 763 requests, and no result differed.

## Causes of the latency and the retries

The latency and the retries were reproduced. Their causes come from reading the code, and the changes were measured only together.

| Cause | Change |
| --- | --- |
| A request's 1,000 proofs took a client thread about 8 ms, and a busy Tokio worker polls its sockets only every 61 tasks. The bulk window's signal starts at admission, so it missed that wait. | Threads of the lowest priority build large bulk proofs. |
| A tick with fewer than 10 answered reads lifted the bulk window, also if the reads had stalled. | The window stays while a read is unanswered. |
| The smallest window still admitted 1,000 reads. | A bulk request holds one job, or as many as its credit covers. The credit follows the bulk window. |
| Four first requests on each of a node's 4,000 connections need 1.1 GB, where it allows 256 MB. It refused the rest. | The initial bulk credit covers one request. |
| A request expired after 10 s in the queue, which is about one turn of all connections. | Bulk requests wait up to 60 s. |

## Measurements

[`scaled_cell.py`](../experiments/scaled_cell.py) runs one cell of 16 million records with a zone down, and with 3/8 of its CPUs, links and load. Each server reconciles 6,667
documents after a complete preparation of 1 million writes. The limit of 180 s equals 40 s for 1,000 servers. Each row is one run, and times are p50/p99 in ms. No result was wrong, and no server failed.

| Build | Servers | Checks alone | Checks beside | Failed writes | Seconds | Retries of requests |
| --- | --- | --- | --- | --- | --- | --- |
| `368ab8d`, on a quiet machine | 1,000 | 3/15 | 126/897 | 0 | 21 | 763 of 26,247 |
| **now** | 1,000 | 16/71 | 15/71 | 0 | 19 | 1,240 of 38,017 |
| now, and sockets are polled every 4 tasks | 1,000 | | 24/125 | 0 | 22 | 793 of 35,010 |
| **now** | 3,000 | 21/93 | 36/196 | 0 | 63 | 426 of 131,495 |
| `368ab8d` | 1,000 | | 47/1,516 | 23,754 | 23 | 3,437 of 28,876 |
| **now**, on a quieter machine | 1,000 | 6/33 | 9/43 | 0 | 19 | 547 of 36,943 |
| **now**, on a quieter machine | 1,000 | 3/19 | 6/26 | 0 | 19 | 0 of 37,623 |

- The machine's load average was about 100 in the four middle rows, and the cell had a higher priority. The p99 rose 1.0, 1.3 and 1.3 times with 1,000 servers, and **2.1 times with 3,000, just above the limit**.
- Without that priority the cell lacked CPU time: the fleet's calls timed out, and 6 of 1,000 servers could not connect.
- All remaining retries are hedges, and none follows a refusal. They were not traced. Their responses were up to about 2% of the bytes in the bold rows.
- The bytes are unchanged, because [93% of them are hashes](reconcile-cost.md#measured-again-and-beside-checks).
- A check waits for a bulk proof of its own connection and shard, for at most 40 ms. That proof is then repeated on a client thread. The benchmark's connections do not mix the two.

The first version aborted the node when a bulk proof missed the cache, because its thread had no runtime from which to get a disk reader. No test had covered that, and the runs above had no miss.

## An open regression beside a saturated core

In the fault test's `one-core` scenario with a zone down, 1,000 restores took 30, 11 and 4 s, against 1.1 s in one run of `368ab8d`. The first of those runs had a gap of 13.7 s, against 1.1 s.
A starved prover that holds a lock was the guess. With a niceness of 5 they took 2.0 s once, but with 10 they took 2.0 and 16 s, so that change was not kept. The cause is unknown, and may be in another commit.
