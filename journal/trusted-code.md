# The trusted code

## The problem

To judge whether a client can be deceived, a reader needed the verifier, all of `merkle` with its paging and
its `unsafe` AVX-512 hashing, and parts of five files of the client. Those parts decided on reissues, skipped
links and the completeness of listings between `await`s, so most could be tested only through sockets.

## Decisions become step machines

| Decision | Step machine | What its interface enforces |
| --- | --- | --- |
| A write's identity, expiry and reissue, and which writes may share a request | `PendingWrite` | A second attempt needs a `WriteProof`. The caller is checked after the base is known. |
| A node's claim that a write is outside its window | `HistorySearch` | Only it creates the token `WriteAbsent`. |
| The links that a head file or a cursor needs | `UnlinkedHeads` | The heads are unreadable until each proof is verified. |
| The pages that form a listing | `ListingScan` | It chooses every read. |

The client keeps what affects only speed: the age of a base, chunk sizes and backoff. It still has to create a nonce
after its calls began, pass each write its own proof, wait for `PendingWrite::expired_at`, and lock the head file.
The engine verifies a link to decide on a failover, and `UnlinkedHeads` verifies it again, for about 3 us.

The first version passed the proofs in the order of their arrival. No mock test noticed, because none linked two
shards. `cursor_is_linked_on_every_shard` does.

| Lines in `src/`, with comments | Before | After |
| --- | --- | --- |
| `verifier` | 2,826 | 3,490, of which 972 read and write saved files |
| `merkle`, then `proof` | 3,580 | 1,490 |
| Total | 6,406, and parts of the client | 4,980 |

Both also rely on the 2,300 lines of `protocol`. All three crates now forbid `unsafe`. `proof` still holds the log's
provers, as Go's `tlog` does. The completeness of `reconcile` is still decided in `audit`.

## Back below the size of 0.3.0

The three crates had grown from 13,637 lines to 15,261. These moves took them to 13,376, after listings had added their records.

| What | Now in |
| --- | --- |
| Frames, status, roster, learners, load control, the filter's writes, resets, required roles, the plan of a shard move | `wire` |
| The log's provers, trees in memory, the writer of state proofs | `merkle` |
| Frontier extensions | `compact` |
| The sequencer of answers, the explanation of a result | `planner` |
| Durations and expiries as users type them | `client` |
| 200 lines of unit tests | each crate's `tests/` |

That is less to review, not less code. The completeness of a listing also rests on the crate `listing`, which these figures omit.

## Verification without AVX-512

`experiments/read-path` verifies one cell's part of a restore at 50 million records. These are the medians of
three alternating runs, in microseconds, on a busy 32-core machine with AVX-512 and the SHA extensions:

| Design | 256 checks | 64 checks |
| --- | --- | --- |
| A queue of deferred hashes, 16 at once with AVX-512 | 206, 231, 181 | 62, 52, 53 |
| The queue, one hash at a time | 297, 289, 288 | 75, 70, 72 |
| **Each node is hashed during the traversal** | 317, 308, 302 | 87, 86, 86 |

State proofs take about 50% longer: 0.1 ms for each of three cells, or 0.3 ms for a restore, whose goal is 25 ms.
That is a calculation; the change was not measured end to end. The queue alone regains a fifth to two fifths of the
loss, for 200 lines that rewrite hash inputs in place, so both were removed. Commit 3582383 has them in `crates/merkle`.
They may be worth restoring if verification comes to limit large batches of checks.

## Types

- `SavedHeads::from_trusted_heads` made a `CertifiedHead` without signatures. Keeping such heads in a second list of
  `SavedHeads` would have made every user of a cursor handle them. So only the tracker holds them, as
  `TrustedHead::Pinned`, and no head file does.
- `Epoch` and `RaftIndex` have `next` and no arithmetic operator, so that a size cannot be added to one. Sizes stay `u64`.
  The consensus module unwraps a `RaftIndex`, because raft-rs takes integers.

## Libraries

The replay moved from `audit` into `replay`, so the agent links neither raft nor `object_store`.

`tracing-appender` 0.2.6 does not replace `logging.rs`. By its source, its only flush is the drop of its guard, which
calls `println!` when the queue stays full. If standard output shares the stalled pipe, the node would then not exit.

## Review of the client's engine

A model that did not write the engine reviewed it; no person has. It traced batching, retries, partial responses, crossed heads and answers on abandoned connections, and found no call
that is answered under an earlier nonce or without the tracker. The engine still has three duties that the verifier cannot check: it creates each nonce after
its batch is closed, sends no write after its deadline or cancellation, and reports a sent write's failure as an unknown outcome.

Two of 11 mutations failed no test of the client. Sending a write after its deadline now does. Swapping the receipts of two calls in one request acknowledged a rejected write,
because the engine assigns them by index; only the simulator noticed. That assignment was correct, but `PendingWrite` now also checks each receipt's request id.
