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
