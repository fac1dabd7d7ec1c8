# A grant to a busy document in one request, by default

## Problem

A write should take at most 1.05 requests. By default a fleet client took 1.24, and a client that only writes took 1.74. There were two causes.
Any narrowing since the base rejected a first attempt, and a popular document nearly always has one. And a client that writes 2.5 times a second to 64 shards
returns to a shard after 25 s, when its head was no longer used as a base.

[An expiry on first attempts](one-request-writes.md) removes the first cause, but lets a canceled grant follow a later narrowing of any object.

## Options

| Option | Result |
| --- | --- |
| Responses carry the sizes of all shards of the cell | Counted as an upper bound: sizes came from the load generator's memory, without bytes or delay. It leaves 1.08 and 1.20, because a popular document is narrowed between any two responses. One node's overstated size would hide later narrowings, so a real version needs two members' statements and a further signature check. |
| **A send time in the first attempt** | Chosen. [The rule and its argument](../docs/reference/write-rules.md#send-time) are in the docs. |
| **Older bases, while another shard is seen to grow slowly** | Chosen. Alone it turns fetches into rejections. A wrong prediction costs a history search, and no guarantee. |
| **The second fetch in a cell gets all missing heads** | Chosen, and counted with the older bases. The first fetch stays small, for a command that writes once. |
| A time sample from reads | Not built. A certificate has no time, and one node's word could overstate it. A client's first grant in a cell, or its first after a pause of its timeout, has no send time. |
| A sample from any cell | Not built. Cells do not compare their clocks. |

## Counts

[A patch](../experiments/write-base-variants.patch) selects the variant. Development builds with 15 nodes on a shared machine with a load average of 85 to 240, one run each.
Latency differed widely between runs and raises rejections, so the tables give it.

`freshledger-bench writes --records 1000000 --processes 1 --nodes 15 --rate 2000 --clients 800 --warmup 10s --duration 10s`:

| A client that only writes | Requests | Response bytes | Rejected leaves for each write, with the warm-up | p50, ms |
| --- | --- | --- | --- | --- |
| before | 1.74 | 1,512 | 0.134 | 721 |
| sizes in responses | 1.20 | 1,218 | 0.180 | 354 |
| older bases | 1.26 | 1,294 | 0.223 | 133 |
| send time | 1.70 | 1,128 | 0.006 | 17 |
| **older bases and send time** | **1.01** | **1,000** | 0.012 | 24 |

`freshledger-bench herd --processes 1 --nodes 15 --records 200000 --clients 2 --arrival-window 12s --fleet-clients 160 --check-rate 3300 --write-rate 400 --warmup 8s`:

| The fleet, with a zone down | Requests | Response bytes | p50, ms |
| --- | --- | --- | --- |
| before | 1.24 | 895 | 97 |
| sizes in responses | 1.08 | 776 | 34 |
| **older bases and send time** | **1.02** | **764** | 90 |

These logs grow more slowly than the headline's, so their links are shorter than they will be there.

**A send time does not help in an overload.** A fleet of 600 clients overloaded the machine. Its writes took 1.9 s at the median, far over the 400 ms for which a send time counts,
and 18% were rejected, against 17% before at a median of 0.3 s.

`writes --batch 256 --concurrency 8 --clients 8`, on 5 nodes, had 11.4 rejected leaves for 100 writes before, 0.5 now, and 0.02 with `with_first_attempt_expiry`. Its throughput was not measured on a quiet machine.

## Where the send time is stored

A new field of `Write` would change every grant's leaf, which clients of both earlier releases must decode in `changes`, `history` and `reconcile`. They would need a refusal, on every restored server.
So the send time shares the last 8 bytes of the request id with the expiry, and the top bit tells them apart. An older cell reads it as an expiry that never counts, so the client negotiates nothing.
The previous release's three commands read such leaves on real processes. Its `audit` does not accept leaves of version 3.

One value serves as the send time and as the expiry, 400 ms later. A lower send time is always safe, so the client lowers it to meet a deadline.

## How narrowings get their time

A timestamp for each narrowing would miss lowered roles, whose index is in the state. The window instead converts a time into a log size, from the timestamps of its last second.
Contention needs a removal before that size, but the window keeps only each key's newest leaf, so the last second's removals have their own sorted set.
The start of each object's run of narrowings would be smaller, but can precede the window, and then a restart would change outcomes.

## Wrong guesses

- The first rule exempted earlier narrowings without an expiry. But a leader that cannot bound the cell's time follows the slowest clock, so a later narrowing can look earlier.
  `a_narrowing_that_is_stamped_by_an_unchecked_clock_still_counts` shows it. Such a leader could drop these writes, as it drops those with an expiry, but that would delay every grant.
  It marks its entries instead, until 650 ms after its election or its last such entry.
- A removal before the base seemed unnecessary as evidence of contention. A client that writes batches has a base that is newer than nearly all of them.

## What it costs

- The bounds for a canceled first attempt now assume that the client's monotonic clock has not gained time since its last receipt. A jump, a cancellation and a delay together
  look like a later send, and no node can tell them apart. The deadline holds regardless.
- An object counts as contended after one removal in the last second, even the caller's own. Before, the removal had to follow a base under 1 s old.
- A first attempt that fails early with an unknown outcome waits for its sample's age plus 650 ms, within its deadline.
- `audit` cannot tell whether a leader ignored a send time, so it accepts either outcome of such a write.

## Deadlines of 250 ms or less

No expiry or send time fits such a deadline. The client's backoff left it few attempts, although it is meant for conflicts on one key. It now starts only after the rejection of an attempt with an expiry.
Through the agent, with a deadline of 200 ms, 40 of 40 grants succeeded beside 490 and beside 630 revocations a second. The previous release managed 12 of 40 beside 680.
A document that is narrowed during every round trip still fails such a grant, as R7 demands.

## Checks

The simulator ran 10,000 seeds without a violation. In them 21,747 widening writes took effect with a send time, and 171 followed a narrowing of a contended object after their cancellation.
Each of the three new broken variants fails a script, by a property in true time. The simulator does not make a client's clock jump.

## Review

A model that did not write this change read the rules, the client and the argument.

- **One fault, fixed.** Step 2 of the argument needs 650 ms of checked timestamps, but entries of version 2 did not restart that interval. Just after an activation, a revocation
  that a slow leader had stamped could seem to precede a canceled grant. `send_times_count_only_650_ms_after_an_entry_of_version_2` failed before the fix. R7 was not affected.
- A sample comes only from a proven leaf of the shard's cell, so no node can supply a time. A duplicate's receipt only understates it.
- The timeline keeps an item according to later leaves alone, so a rebuilt window decides like a running one. A snapshot without a timeline fails to decode, and is rebuilt.
- Ignoring a send time only adds rejections, so `audit` reproduces both outcomes.
- `revoke_all` waits 650 ms, which covers a send time as it covers an expiry. A client's clock that gains time extends that, as documented, but never beyond the deadline. No test makes it jump.
