# Clock skew and the cell's time

A sample no longer counts as recent by the leader's own clocks: see [stopped clocks](stopped-clocks.md).

## Problem

An expiry is a leaf's timestamp plus a lifetime, and a later leader compares it with its own clock. Nothing measured the difference
between two leaders' clocks. On commit `dddd2cd`, with real processes, a delayed reissue of `grant anyone` followed a revocation when the
first leader was 1 s fast, and when the next one was 3 s slow. The simulator could not see this: its R7 check exempted every
reissue once any clock had run ahead, by any amount, and every write once a clock had been 250 ms behind.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Detect skew, hand over, and otherwise trust the leader's clock | A step is unsafe until the next report. Two nodes that are each 200 ms off, in opposite directions, are never detected. |
| A skewed leader drops widening writes, and stamps the others with its own clock | The receipt of a revocation is a time sample too, so a fast leader still extends the next grant's expiry. |
| A skewed leader stamps 0 | Expiries that derive from such a leaf are unexpired at the next such leaf. |
| It stamps `u64::MAX`, at which every expiry has passed | It is safe with old clients, but the history loses the time of a revocation. |
| Mark the leaf as untimed | That is a new leaf format, which older clients and auditors refuse. |
| It lowers the timestamp until no write of the entry is unexpired | Nothing is dropped, but timestamps are 8 s wrong, and the loop needs a fallback near zero. |
| **Stamp with the median of the five clocks, and accept an expiry only if the median is bounded to 250 ms** | Chosen. It changes no replicated rule, so leaves keep version 2. [Replication](../docs/internals/replication.md) has the argument. |

Three details came from cases that a simpler version gets wrong:

- Samples are extrapolated for a short time only. Otherwise a leader's own clock also counts for each peer that is down, and with a zone down it is a majority.
- A node reports that it is unfit separately from a pong's `eligible_shards`. A missing shard there means a lag, so with three members up
  one skewed clock would limit every leader to a few writes a second.
- The offset counts only what delay cannot explain. A midpoint estimate would take a one-way delay of 500 ms for a skew of 250 ms.

## Results

| Check | Without the comparison | With it |
| --- | --- | --- |
| The delayed reissue on real processes, with a leader at +1 s or at -3 s | allowed | denied |
| The fault test's `skewed-reissue` | 2 violations of R7 | none |
| Random seeds from 0 | 8 of 1,000 violate R7 | 0 of 3,000 |
| From a step of 1 s until the node leads no shard, in three runs of a debug build on a busy machine | | 19, 74 and 95 ms |

A wrong guess: independent random offsets were expected to expose the variant `UncomparedClocks`. None of 3,000 seeds did, because a
delayed grant, a revocation and a step rarely coincide. A third of the seeds now end with that sequence.

## Transfers to a node without a majority

With a zone down and one more link cut, the leader kept transferring to the shard's first node, which could not win. A pong showed only
that the two nodes reach each other. The report now says whether its sender reaches a majority. In the consensus test with one shard, that
takes 10 s from 13 transfers and 25 new terms to none.

## What remains

Members cannot detect that most of their clocks are wrong in the same way, unless they see the step. The memory of such a step is not
stored or shared, so that a restart can end a suspension which would otherwise last as long as the step. Cells do not compare their times.
