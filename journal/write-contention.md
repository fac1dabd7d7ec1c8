# Grants to a contended key

## Problem

In a fault test at 30,000 writes/s on 8 cores, half of all leaves were `stale_base` rejections. A grant is rejected if its key was
written during its round trip, and the client reissued it at once, until its timeout. Load lengthens the round trip, so the
reissues added the most load when the cluster had the least capacity.

## Change

The first reissue stays immediate, so an uncontended write and one with an old cached base wait no longer than before. From the second
rejection on, the client waits for the last attempt's latency, doubled each time up to 1 s, plus jitter, and at most half of the
remaining time. It then fetches a new head, so that writes during the backoff do not reject it. A batch backs off only if a whole chunk
was rejected.

Alternating runs of `herd-in-election`, 30,000 writes/s offered, on 8 cores of a shared and busy machine:

| Seed | Rejections for each acknowledged write, before | After | Share of leaves, before | After |
| --- | --- | --- | --- | --- |
| 1 | 1.07 | 0.75 | 48% | 39% |
| 2 | 1.17 | 0.84 | 50% | 42% |

The counts include writes whose caller chose an old base, a tenth of this workload, which are never reissued.

## Not built

- **One widening write in flight for each key.** It orders only one client's grants. Here 11 clients share the keys, and half of the
  changes are revocations, which must not wait.
- **Relaxing the rule.** A grant to a key that is revoked more often than once a round trip still times out. Admitting it needs a change
  to the rule for late writes, with a new safety argument.
