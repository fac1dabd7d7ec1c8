# Grants that no expiry can help

## Problem

A grant without an expiry succeeds only if nothing narrows its object between its base and its leaf. On a busy document, two kinds of grant timed out:

- With a zone down and 300 ms of delay on a further node, 0.5 to 2% of [all grants](slow-nodes.md#a-zone-down-and-300-ms-of-delay).
- Nearly all with a timeout of at most 250 ms, once several clients revoke. `3582383` had no rule 4, so it applied them.

## Options

**Moving leaders or forwarders** cannot make an expiry count. A receipt is at least 600 ms old when it arrives, and the client must assume that it is new, so the expiry has already passed.
A leader whose third clock is 300 ms away also [accepts no expiry](../docs/internals/replication.md). A fresher reading of the clock would solve only the first part, and the client's wall clock would weaken the bound of 650 ms. None was built.

**Deferring revocations** uses no clock for safety. The leader predicts a rejection from the attempt's base, and holds the object's revocations until the reissue arrives.

These are single runs of `slow-node-zone-down --slowdown delay --scale 32 --warmup 6s` with seed 1: as it is, with about 930 grants, and with `--herd-duration 19s` and about 3,200.

| Change | Failed grants | In the long run | Its revocations: p99 and maximum, ms |
| --- | --- | --- | --- |
| none | 6 | 59 | 1,773, 2,432 |
| only the client's two changes | 4 | 22 | 1,609, 2,329 |
| revocations wait up to 2 s for any reissue; no backoff after an expired attempt | 4 | 41 | 2,969, 4,149 |
| that, and a reissue uses the head of its rejection | 0 | 5 | 2,543, 3,565 |
| that, and writes use the client's faster connection (rejected) | 0 | 0 | 2,708, 3,558 |
| instead, later stale attempts wait behind the revocations | 0 | 6 | 2,062, 3,073 |
| that, and objects are tracked before the delay is detected | 0 | 0 | 2,110, 2,739 |
| **that, and deferrals without a quorum delay (kept)** | 0 | 1 | 2,103, 3,093 |

With the last row, no call failed in short runs of seeds 1 to 8, or in long runs of seeds 2 to 4. The slowest grant of those took 4.7 of its 5 s, so the margin is small.
The rejected [routing of writes](../experiments/write-routing.patch) raised the retries of the short runs to between 5 and 6.9%.

On five local processes, four clients each revoked 1,000 times a second, and a fifth made 40 grants with a timeout of 200 ms. In three alternating runs on a busy machine,
3, 0 and 1 succeeded without the deferral, and all 40 with it, in 45 to 51 requests.

## Cost

A revocation takes effect later, and is acknowledged later by as much. During a quorum delay, its median is unchanged and its p99 is 0.3 s longer. Otherwise it waits
for one attempt of such a grant, and at most 125 ms. The leader's core also decodes each command and remembers narrowed objects for 4 s. That CPU time was not measured.

## Wrong guesses

- A reissue took 2.1 s and not 1.4 s. Its rejection's head counted as older than 1 s, so the client fetched another one that was as old.
- Releasing revocations every 2 s rejected some slow clients twice more.
- At first, batches of over 64 commands were never decoded, and a reissue was awaited for 25 ms. Beside eight revoking clients, at most 6 of 50 short grants then succeeded.
