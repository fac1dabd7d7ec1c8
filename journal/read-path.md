# The read path: requests, bytes and CPU

Hedges and verification with AVX-512 are removed: see [failover](failover.md) and [trusted-code](trusted-code.md). [restore-trips](restore-trips.md) and [response-bytes](response-bytes.md) replace the second step and the encoding.

## Problem

On 15 machines with 50 million records and one zone down, a restore took 12.5 requests, 287 KB of
responses and about 16 ms of CPU on each side. The estimate was 6 requests and 3 ms.

The figures below come from three settings:

- **busy**: a shared 32-core AMD EPYC VM at a load average of 100 to 200. Counts are reliable there.
  CPU times of one binary varied by 50%, so only medians of interleaved samples are compared.
- **quiet**: the same type of VM with nothing else on it, loopback, 1 million records.
- **machines**: the 15 machines. Their network is a tunnel that costs CPU for each byte and packet.

## Roofline

`experiments/read-path` builds one cell's trees at full size. Its figures are scaled to 64 shards.

| one restore | bytes | server CPU | client CPU |
| --- | --- | --- | --- |
| 256 documents and 256 accounts | 157 KB and 44 KB | 0.49 ms | 0.61 ms |
| 64 consistency proofs, from memory | 37 KB | 0.10 ms | 0.21 ms |
| 64 heads and 3 certificates (computed) | 9 KB | | |
| group step: the rest of the 275 KB on the machines | 28 KB | 0.07 ms | 0.1 ms |
| 18 certificate signatures (`signature-verification.md`) | | | 0.72 ms |
| 3 TLS handshakes (estimated) | | 0.6 ms | 0.6 ms |
| **sum** | **275 KB** | **1.3 ms** | **2.2 ms** |
| measured: instant herd of 2,000, quiet; whole processes | 157 KB | 3.6 ms | 5.8 ms |
| measured: instant herd of 12,000, machines; with background writes | 275 KB | 7.5 ms | 12.5 ms |

A restore exchanges about 60 packets at an MTU of 60,000. It takes 8 round trips: TCP, TLS, and two
requests with two certification trips each. At 2 ms that is 16 ms of the 25 ms goal. System calls were
not counted; the kernel was 22 to 28% of the client's samples and 33 to 47% of the server's client
threads, and its largest part was waking threads.

| one check | bytes | server CPU | client CPU |
| --- | --- | --- | --- |
| proofs alone, 64 in a request, full-size trees | 968 | 2.1 us | 3.0 us |
| beside writes: a consistency proof for each shard of the request, at most | 576 | 1.6 us | 3.3 us |
| measured: single checks, 45 in a request, quiet | 741 | 14.7 us | 16.7 us |
| measured: batches of 64, 100 in a request, quiet | 579 | 10.7 us | 11.2 us |

So a restore is 2.6 to 2.8 times its roofline on loopback, and a batched check costs the server 5 times
its proof. That profile is flat. On the client threads, tree traversal is 25%, prefetching 17%, the kernel
16%, and allocating, copying and decoding about 17%. The core thread adds 3,000 rounds a second.

## Changes

| change | measured by itself | before | after |
| --- | --- | --- | --- |
| A call's group reads wait for its earlier reads. Each cell's answer used to start up to three requests. | requests of a restore, busy | 8.9, 9.4, 9.7 | 6.1 to 6.8 |
| A driver gets all jobs of a call at once. On another core it sent the first ones alone. | the same | 6.4, 6.6, 6.5, 6.8 | 6.08, 6.03, 6.02 |
| The receive buffer is set before the connect. A 90 KB response waited a round trip for the window. | window at the first response | 64 KiB | the buffer's size |
| The TCP handshake's last packet travels with data, and a losing connect ends in a reset. | packets of a restore, busy | 89, 80, 83 | 62, 61, 57 |
| The TLS handshake overlaps the wait for a third zone. | slowest connection with a zone down, virtual ms | 5 | 4 |
| The verifier hashes 16 nodes at once with AVX-512. | us for one cell's part of 256 checks, busy | 334, 300, 297 | 243, 201, 190 |
| The prover prefetches for a whole request instead of each shard. | us for one cell's part of 64 checks, busy | 63, 70, 75 | 40, 44, 51 |
| | of 256 checks | 229, 184, 168 | 211, 162, 150 |
| With two requests unanswered, a client spaces further ones by 1 to 4 ms. | requests for a write at 10,000/s, busy | 1.00, 0.78 | 0.29, 0.48 |
| | client us for a write | 213, 165 | 129, 136 |

Three changes were measured only together with others:

- **One response for the shards that needed the disk**, and **no hedge from a responsive node until a
  later request overtakes the late one.** With a cold cache, 64 checks took 3.5 requests and 79 KB, with
  488 hedges in 4 s. Afterward they took 0.78 requests and 45 KB, with 52 hedges (busy, one run each).
  Each fragment of a response had earned hedge budget, and each hedge moved shards to another node,
  which split every later call into more requests.
- **Writes leave a silent node after 200 ms instead of 50.** On the machines, 300,000 writes went from
  6,946 hedges and 3,413 retries to 0 and 36, but the nodes became faster in the same interval.

All changes together, with those to the rest of the system between `5162d25` and `c4e351f`. Quiet,
three alternating runs of 3 s, median and worst. The five nodes share 8 cores.

| | before | after | one more run beside etcd 3.4.16 |
| --- | --- | --- | --- |
| single checks/s | 304,000 (301,000) | 307,000 (296,000) | 302,000 against 64,000 |
| checks/s in batches of 64 | 555,000 (533,000) | 552,000 (538,000) | 534,000 against 350,000 |
| single checks/s beside 5,000 writes/s | 142,000 (138,000) | 168,000 (155,000) | 167,000 against 18,000 |
| writes/s | 39,000 (38,100) | 40,800 (39,900) | 45,200 against 27,500 |
| instant herd on 15 nodes: requests of a restore | 8.0 | 6.0 | |
| its client CPU, ms | 6.2 (7.3) | 5.8 (6.4) | |
| its server CPU, ms | 4.2 (4.7) | 3.6 (3.7) | |

The lanes and the prefetch do not show in the first two rows. At 1 million records the paths are a third
shorter than in the experiment, and proofs are a small part of a check. The batch row is also bound by
latency: the nodes used 6 of their 8 cores, and a round of two such requests delays the next by 2 ms.

## Bytes: why the formats stay

A path in a binary tree needs one hash for each level that no other path shares. With the old heads
as the client's only knowledge, documents, consistency proofs and heads are 203 KB, or 74% of a restore.
These options were computed, not built:

| option | saves | why not |
| --- | --- | --- |
| a filter of deleted accounts, as state records | about 18 KB | a second copy of the state, and a further request after a false positive |
| no second read of the document in the group step | about 15 KB | a third step if any member joined after the backup, which would set the p99 |
| the client stores each log's frontier | nothing in a restore | the left siblings go, but the new frontier must be sent instead |
| hashes of 20 bytes | a third | 80-bit collision resistance |

The frontier would pay for a running client. Beside 30,000 writes/s on the machines, a check took 1,250
bytes, of which an estimated 300 are consistency proofs.

## Wrong guesses and failures

- We expected hashing to dominate the client. It was 9% of its samples; the allocator was 18% and
  signatures 15%. The lanes cut verification by a third, because parsing and traversal remain.
- Inline vectors for the query tracker and the sibling stack gained nothing: 220, 159 and 188 us to
  prove, against 211, 162 and 150. They were not kept.
- The gain of the receive window was not timed, because the test kernel cannot delay packets.

## What remains

- An overloaded node looks like a paused one, so an instant herd may pay two TLS handshakes for each
  connection. How often it does was not measured.
- Signatures are a quarter of the CPU of a client that writes.
- At 1 million checks/s on the machines, 53,000 of about 8 million jobs were retried. The likely cause is
  answers that a newer head superseded after their shard moved to another node. It was not traced.
