# A write in one request

By default a first attempt now states its send time, and a base can be older: see [send-time](send-time.md).

## Problem

A fleet client writes 2.5 times a second, and gets each shard's head about every 1.5 s. It fetched a new base if its own was over 1 s old.
A first attempt had no expiry, so any narrowing of its object since the base rejected it. The target is 1.05 requests for each write.

## Roofline

Computed for one write without batching, on five nodes, with a coordinator that leads the shard.

| Quantity | Floor | Why | Now |
| --- | --- | --- | --- |
| client round trips | 1 | R6: the certificate covers the client's nonce | 1.03 |
| sequential round trips between nodes | 2 | one to commit, and one for R1's signatures on an applied head | 2, plus 1 if the coordinator is a follower |
| sequential syncs | 1 | P1 | 1 |
| client packets with data | 2 | one request, and a response that fits one packet | not measured |
| messages between nodes | 12 | 4 appends, 4 acknowledgements, 2 proposals, 2 signatures | [shared by concurrent writes](write-path.md) |
| signatures made | 3 | R1; all nonces of a round share them | shared by the round |
| signatures that the client verifies | 3 | R5 | 3 for each request, so 3.1 |
| leaves | 1 | | 1.001 |

R7 needs no trip: any earlier size is a safe base, and any earlier leaf bounds the ledger's time.

## The base

| Option | Result |
| --- | --- |
| Any cached head | Outside the window, the client must read the object's history since the base, which is unbounded for an idle client. Not built. |
| A limit from the observed growth alone | It misses a burst that began after the last head. Not built. |
| Trust a node's claim that the write was outside the window | A revocation or a grant could apply twice. Not built. |
| **The time of a window at 16,384 leaves/s or twice the observed rate, between 1 and 8 s** | Chosen. No run below searched a history. |

Batches keep 1 s, because they share the fetch and would not share the searches. A head that this process did not certify is never a base.
The search's pages now grow, so a default window of leaves on one object takes about 35 requests instead of 2,048.
We expected 0.5% of heads to be over 8 s old, from an exponential distribution with a mean of 1.5 s. The measured share is 2.7%.

## The expiry of a first attempt

The expiry is the timestamp of the last receipt, plus its age, plus 100 ms and two latencies. The age comes from a monotonic clock that may have
jumped. So the limit by the deadline treats the true age as zero: the whole distance plus 250 ms must fit into the rest of the call. The price is that
a receipt older than the timeout is useless, and that a call which fails early with an unknown outcome waits for that age too.

**It cannot be the default without weakening a guarantee.** A canceled or killed call cannot wait for its expiry. Until now that mattered only
for a contended object, and the library cannot know which caller will drop its future. So a caller states with `with_first_attempt_expiry` that it relies
on the deadline alone, as R7 does. The benchmark's clients do. The agent, whose callers give up by disconnecting, and the command line do not.

An older base would weaken the same guarantee, because a narrowing from 8 s ago would count as contention. So the rejection of a base
that was over 1 s old only replaces the fetch. It permits no expiry, and does not count toward the backoff.

[Built later](send-time.md): nodes could honor an expiry only if the object had been narrowed before the write was sent. That would help callers that cancel too,
but needs a timestamp for each narrowing in the window, and a new rule for outcomes.

## Counts

Development builds on a shared machine with 32 cores and a load average of 70 to 130, so latencies mean nothing. A temporary patch
logged each call's attempts and fetches, and selected the variant. Each attempt adds one leaf.

`freshledger-bench herd --nodes 5 --records 1000000 --clients 10 --arrival-window 8s --fleet-clients 1200 --check-rate 25000 --write-rate 3000 --warmup 6s`,
one run each, calls of the last 8 s:

| For each write | Fetches | Leaves | Requests | Write p50, ms |
| --- | --- | --- | --- | --- |
| before | 0.801 | 1.124 | 1.93 | 1,253 |
| older bases only, which is the default | 0.029 | 1.214 | 1.24 | 528 |
| the expiry only | 0.738 | 1.001 | 1.74 | 1,106 |
| **both** | 0.027 | 1.001 | **1.03** | 154 |

Latency ages the heads, so the first and third rows overstate the fetches of an idle machine. The default pays for its fewer requests with more leaves.

The fleet's requests with writes, less those without, give (73,777 - 26,987) / 24,246 = 1.93 for each write before, in a run with a p50 of 55 ms,
and (56,397 - 27,248) / 24,624 = 1.18 after. That difference also counts the further step of a check whose document changed since the client's head.

## Does the narrowing rule cause timeouts?

[One overloaded run](write-expiry.md#cost) had suggested it. The fault test's `herd` scenario, with two seeds at each rate, for writes whose base the client chooses:

| Variant | Attempts for each write at 3,000/s | Failed | Attempts at 15,000/s | Failed of 122,000 to 151,000 |
| --- | --- | --- | --- | --- |
| before, with the rule removed | 1.13, 1.15 | 0, 0 | 1.93, 1.84 | 16,561, 20,040 |
| before | 1.17, 1.27 | 0, 0 | 1.99, 2.02 | 17,479, 8,503 |
| now, by default | 1.20, 1.30 | 0, 1 | 2.02, 2.03 | 7,551, 10,790 |
| now, with the expiry | 1.13, 1.11 | 0, 0 | 1.98, 2.00 | 17,044, 7,448 |

The rule adds 3 to 10% to the attempts. The expiry removes that at the lower rate, but not in overload. Failures vary by a factor of two within
a variant and are no lower without the rule, so these runs do not confirm the suspicion. What remains is [contention on one key](write-contention.md).

## Review

A model that did not write this change reviewed it; no person has. It derived the expiry's bound again, and traced a sample from another cell or from a duplicate's leaf,
a clock jump, a pause before sending, an early unknown outcome, and a base that leaves the window. It found no history that breaks P1 or R7 within the
stated clock error. Six of seven mutations failed an existing test. The rule that a saved or pinned head is no base had none, and now has one.
