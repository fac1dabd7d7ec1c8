# The agent

## Problem

App servers are rarely written in Rust, and a verifier for each language would multiply the code that freshness rests
on. One local process verifies instead. The goals: at most 0.3 ms added at the median, and half the library's batched
throughput. Its answers carry no proof, so the hop from the app to the agent must not be forgeable.

All figures are from `freshledger-bench agent` on a shared 32-core machine with a load average of 70 to 200. Interfaces
alternate within a run, but the noise is large: shares above 1.0 occur.

## Interface decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| transport | a 0600 Unix socket with a peer uid check; loopback TCP with a token on request | TCP by default: any local user can take the port while the agent is down and answer `allowed` |
| reads | `POST` | `GET` puts link tokens into URLs and invites caches |
| a batch with a failed item | a failure status, with every item's result | 200 with inline errors fails open for a caller that tests `decision != "denied"` |
| an unavailable AuthZEN item | 503 for the request | the specification permits `false`, but an app might purge or cache on it |
| unknown fields | an error, except in AuthZEN | ignoring a misspelled `role` lets a viewer edit |
| `if_version: null` | "never changed" | "no condition" silently drops the guard when an app passes back a version that it read |
| changes | one stream | pages: a cursor holds certified heads and cannot point inside a shard's changes, so a page has no bound |
| HTTP library | `hyper` and one `match` | `axum`: the connection limit, idle timeout and peer uid need an own accept loop, and no path has parameters |
| OpenAPI | written by hand, with closed objects, and checked in the tests | generation would annotate the types of three other crates |

The OpenAPI check paid off at once: it failed when the audit crate added `unknown_count` to a result.

## First measurement

| scenario | library | agent |
| --- | --- | --- |
| one check, median | 0.98 ms | 1.35 ms |
| 256 concurrent single checks | 1 | 0.57 |
| 16 callers with batches of 256 checks | 1 | 1.02 |
| 200,000 changes | 176 ms | 696 ms |

The added median was 0.37 ms in that run, at a load average of 200, and 0.15, 0.18, 0.25, 0.29 and 0.21 ms in the five
later runs with 4 or 32 workers.

## The worst gap: the change stream

The task that polled the feed also encoded its JSON, so fetching stood still during encoding. Now up to four pages are
encoded on blocking threads. Part of the gap was the benchmark's own: it parsed the stream only after its end.

| 200,000 changes, median of three, two rounds | caller parses at the end | caller parses as lines arrive |
| --- | --- | --- |
| encoded inline | 938, 655 ms | 668, 582 ms |
| encoded on other threads | 545, 528 ms | 379, 424 ms |

That is 0.41 to 0.64 of the library, which encodes nothing, and over 15 times the cluster's 30,000 writes/s. The rest
was not profiled. `heads` is also at 0.41 to 0.62: it builds a cursor for each call, and a backup calls it once.

## The command line's change stream

`changes` also formatted on the task that fetched. With up to four pages on other threads, 200,000 changes take 453 ms instead of 840, against the library's 187 and the agent's 365.
These are from one `freshledger-bench agent` on a quiet machine of 32 cores, at `e28518e4`, beside 0.3.0. The agent's other shares of the library were 0.71 to 1.04, except batches of checks:
0.56 for 16 callers of 256, and 0.40 for one call of 10,000. Those runs lasted 150 ms, so a figure can be a single call. Longer runs on a loaded host gave 0.71 and 0.46, and 0.3.0 gave 0.86 and 0.44.
I did not profile that gap. I guess that the memory budget, which reserves the largest document for each read, splits the call into rounds.

## Worker threads

| workers | 256 concurrent single checks/s, two rounds | batches of 256, share of library |
| --- | --- | --- |
| 1 | 31,000, 28,900 | 0.71, 0.77 |
| 4 | 32,700, 39,300 | 1.00, 0.91 |
| 32 | 24,900, 26,600 | 0.92, 0.78 |

Wrong guess: one worker would have the lowest latency. It added 0.35 and 0.24 ms. The agent uses at most four.

Four workers might let bulk requests delay checks. A one-off test with a Python caller found no difference from 32:

| one check, three runs | 4 workers: p50, p99 | 32 workers: p50, p99 |
| --- | --- | --- |
| alone | 1.4 to 1.8, 4 to 6 ms | 1.2 to 1.6, 4 to 7 ms |
| beside one loop of 200,000-document reconciliations | 1.6 to 2.0, 14 to 19 ms | 2.1 to 2.2, 15 to 24 ms |
| beside four such loops | 12 to 14, 31 to 43 ms | 9 to 15, 36 to 57 ms |

The agent's peak memory was about 110 MB and 240 MB. The delay beside bulk work does not depend on the
worker count. It comes from the client's one connection for each cell: see [bulk-pacing](bulk-pacing.md).

## Do the tests fail without the checks?

Twelve checks were removed together in one build: the required role, unknown fields, the unknown action, a `delete` with
a principal, `if_version: null`, the listed link hash, a batch's status, authentication, the modes of the token file
and the socket, readiness after a fork, and `outcome_unknown`. Fifteen tests failed, among them the one for each check.

## Figures of the first release

Measured for the first release with [`freshledger-bench agent`](../docs/reference/benchmark-tool.md) over the Unix socket, without
link-time optimization, with five nodes on the same 8-core AMD EPYC VM. Times include the caller's JSON work. Each
is the median of three runs, with the worst run in parentheses.

| Feature | Items | Callers | Library p50 ms | Agent p50 ms | CLI p50 ms | Agent items/s | Share of library |
| --- | --- | --- | --- | --- | --- | --- | --- |
| check | 1 | 1 | 0.98 (1.14) | 1.30 (1.37) | 10.05 (10.05) | 741 | 0.74 |
| check | 1 | 256 | 4.80 (4.83) | 6.02 (6.02) |  | 40968 | 0.77 |
| check | 256 | 16 | 14.85 (15.87) | 15.55 (16.00) |  | 239171 | 0.92 |
| check | 10000 | 1 | 48.90 (53.76) | 71.17 (71.17) |  | 120861 | 0.70 |
| authzen | 1 | 1 | 0.91 (0.95) | 1.26 (1.30) |  | 763 | 0.75 |
| authzen | 256 | 16 | 15.36 (15.94) | 15.23 (15.30) |  | 253937 | 1.00 |
| acl | 10 | 1 | 1.96 (2.06) | 2.32 (2.34) | 9.41 (11.20) | 4191 | 0.84 |
| acl | 50000 | 1 | 121.34 (144.38) | 146.43 (157.70) | 268.29 (655.36) | 330382 | 0.79 |
| history | 10 | 1 | 1.81 (1.95) | 2.34 (2.45) | 10.30 (10.69) | 4329 | 0.80 |
| history | 10000 | 1 | 54.78 (58.88) | 78.85 (82.43) | 130.05 (152.58) | 124005 | 0.69 |
| heads | 64 | 1 | 1.30 (1.38) | 2.32 (2.45) | 10.56 (11.65) | 27000 | 0.56 |
| reconcile | 10 | 1 | 4.51 (4.58) | 5.95 (6.18) | 19.07 (20.35) | 1659 | 0.76 |
| reconcile | 20000 | 1 | 49.15 (49.92) | 54.53 (57.60) | 66.05 (74.24) | 310692 | 0.93 |
| reconcile | 200000 | 1 | 387.07 (407.55) | 446.46 (456.70) | 497.66 (630.78) | 367721 | 0.91 |
| changes | 10 | 1 | 3.54 (3.66) | 5.66 (5.66) | 17.28 (17.66) | 1783 | 0.65 |
| changes | 200000 | 1 | 141.31 (156.67) | 374.78 (380.93) | 1277.95 (1318.91) | 529803 | 0.43 |
| write | 1 | 1 | 2.85 (2.85) | 3.22 (3.33) | 17.02 (18.05) | 300 | 0.91 |
| write | 1 | 256 | 14.14 (14.59) | 18.56 (19.20) |  | 13590 | 0.78 |
| write | 1000 | 4 | 59.90 (89.60) | 66.05 (67.07) |  | 59865 | 0.93 |

### Commands

Wall time of the whole process in an optimized build, measured for the first release. It shared 12 cores of a busy 32-core AMD EPYC VM with a nearly empty
cluster of five nodes and 64 shards.

| Command | Runs | Median | Worst |
| --- | --- | --- | --- |
| `verify` | 40 | 5 ms | 25 ms |
| `check` | 40 | 8 ms | 18 ms |
| `heads` | 40 | 8 ms | 31 ms |
| `acl` | 40 | 9 ms | 14 ms |
| `cluster status` | 40 | 9 ms | 19 ms |
| `grant` | 40 | 15 ms | 31 ms |
| `cluster replace` | 3 | 0.44 s | 0.45 s |
| `cluster up` of a new directory | 7 | 1.1 s | 1.4 s |
| `cluster restart` | 3 | 1.8 s | 2.0 s |
