# The CPU of a client

The aim was 0.6 times the CPU of 0.3.0 for a restore, and 0.8 for a single check, with one cell. **Both are missed: 0.97 and 0.85.**

## Method

The host had a load average of 90 to 170 on 32 cores, and no hardware counters. Alternating runs of one program differed by 30%. So both programs ran at the same time on one core, each with its own
five nodes on two others, and 100,000 or 200,000 records. The new one had thin LTO with 16 codegen units, and 0.3.0 with one. The figures are microseconds of the load generator, with its own work.

```sh
freshledger-bench herd --nodes 5 --no-fault --clients 600 --arrival-window 8s --write-rate 0
freshledger-bench checks --clients 8 --concurrency 8 --duration 8s --warmup 4s
```

| | 0.3.0 | Now | Ratio |
| --- | --- | --- | --- |
| A restore | 4,917, 4,667, 4,621 | 4,751, 4,515, 4,443 | 0.96 to 0.97 |
| A single check | 250, 250, 231 | 215, 212, 197 | 0.85 to 0.86 |
| A call of 64 checks | 1,277 | 1,171 | 0.92 |

## Changes

| Change | Its own gain |
| --- | --- |
| The [evaluator](one-evaluator.md), with results behind an `Arc`, and merged reads | A restore: 0.93 to 0.99 in four pairs. A single check: none, at 1.03 and 1.05. |
| Affine tables over fiat-crypto's field, and one inversion for a certificate | Three signatures alone: 62 us against 109, as medians of 20,000. A single check: 0.83 and 0.90. |
| One decoding of a bucket for adjacent marks; cached hashes without an allocation; a first byte for each cached signature | A restore: 0.96 in one pair. A single check: none, at 0.98 and 1.02. |

Signatures were 43% of a single check with the [earlier tables](signature-verification.md). A mixed addition takes 7 multiplications instead of 9, and a table shrank from 660 to 530 KB at the same cost to build.
curve25519-dalek exposes no such addition, so `curve.rs` adds about 200 lines to the trusted code. A test compares it with that library.
A restoring client still builds no table, because it verifies four signatures.

I expected the tables' cache misses to dominate, but the samples are spread over the multiplications. Comparing only `y` would avoid the inversion, and accept signatures that other verifiers refuse.

An independent model reviewed `curve.rs` and its callers, and **found no defect**. The addition is the complete one for `a = -1`, every operand is within fiat-crypto's bounds, and the constants and the exponent were recomputed.
The rules for `R`, `S` and the key are those of 0.3.0. Once, 24,576 scalars with every byte value at every index agreed with curve25519-dalek, and 20,000 signatures, half of them invalid, with `PublicKey::verify`.
A new test covers 5,184 sums on points of small and mixed order.

## What stands in the way

The profile of a restore is flat:

| Part | Share |
| --- | --- |
| Allocation, copies and comparisons of memory | 18% |
| SHA-256 | 13% |
| The kernel | 10% |
| Ed25519, without tables | 8% |
| The call's rounds and results | 7% |
| The traversal of state proofs | 7% |
| The engine and the runtime | 6% |
| The evaluator and the planner | 5% |
| TLS | 4% |
| Decoding, log proofs, the load generator and the rest | 22% |

Hashes, the kernel, signatures and TLS are 35%. So 0.6 needs all the rest to shrink to about 0.4 of itself, and no function in it has over 7%. I guess that most of it is cache misses: by my count, a check touches about 2.5 KB
of client structures beside its proof, in copies of its reads for the plan, the round, the job, the request and the queries. Untried: one table of reads for a call, which all those index, and records that borrow from the response.

In a single check, the table additions are still 30%, the kernel 19% and the load generator about 5%. Wider windows would save a fifth of the additions, at three times a table's memory and building time.
