# Bounded rounds for a batch of checks

[check-memory-and-time.md](check-memory-and-time.md) adds a bound by bytes for all batches of an agent.

## Problem

Six batches of 10,000 checks on documents with 256 group grants are 15 million reads. The client started every second step at
once, and kept each finished check's records until the call ended. One agent reached 8 GB. Reads are sorted by shard, so
no check had all its groups until almost all reads had returned, and a timeout lost the whole batch.

## Options

A limit on second steps alone is not enough, by calculation: a waiting check holds 256 grants and 256 reads, about 35 KB, or 2 GB
in all. So first steps must wait too, before the client knows their size. The third workload below confirms that figure.

`experiments/check_batches.py`, five release nodes on loopback, a shared 32-core machine with a load average of 20 to 65. Ranges
are those of three alternating runs. The sample was measured only with an agent of the dev profile, so it has its own baseline.

| Workload | Unbounded, release | Prefix, release | Unbounded, dev | **Sample**, dev |
| --- | --- | --- | --- | --- |
| 6 × 10,000 with 256 groups, 5 s: answers | 0 to 10,000 | 39,252 to 41,604 | 0 | 27,490 to 28,375 |
| peak MiB | 5,964 to 7,931 | 478 to 489 | 5,144 to 5,733 | 340 to 396 |
| The same, 60 s: median seconds | 8.2 to 9.3 | 6.4 to 8.0 | 12.1 to 15.0 | 9.5 to 11.5 |
| peak MiB | 7,226 to 8,178 | 477 to 483 | 7,517 to 8,150 | 291 to 301 |
| The same, the first 1,024 without groups: peak MiB | 5,893 to 7,240 | 1,899 to 2,341 | 7,194 to 7,308 | 669 to 691 |
| 10,000 without groups: ms | 29.9 to 31.9 | 35.7 to 36.6 | 39.3 to 40.5 | 40.6 to 44.8 |
| 10,000 with 2 groups: ms | 64.7 to 69.4 | 72.4 to 74.3 | 98.5 to 105.0 | 96.1 to 107.9 |
| 256 with 2 groups: ms | 4.2 to 4.9 | 4.0 to 5.2 | 6.8 to 7.0 | 6.3 to 6.7 |

Both designs send rounds of about 66,000 reads, which is any step of 256 checks, and charge a new check the mean of the earlier
ones. They differ in the first round of a batch above 1,024 checks:

- **Prefix:** its first 1,024 checks. I expected the extra round to be nearly free, because it does useful work. It cost 5 ms, and
  a batch that begins with cheap checks defeated the estimate.
- **Sample, chosen:** 32 evenly spaced checks. It costs one short round trip.

## Limits

- The bound on first steps is an estimate. A batch whose sampled checks alone are cheap starts all first steps, at about 350 MB for 10,000.
- The bound is for each call. An agent's concurrent batches add up.
- While a shard stalls, each round waits for a quarter of the remaining timeout. About 20 rounds fit in 5 s, so a batch of
  over a million reads can then also lose checks that do not need that shard.

The first version waited for a result after each round. A round of only stalled checks then blocked the rest until the
timeout, which `checks_of_a_stalled_shard_do_not_block_later_checks` found.
