# Simulated write races

## Problem

Commit `dddd2cd` had three faults in its write path, which neither the simulator nor the fault test found:

1. A role change by a link's hash re-created the link when a revocation rejected its first attempt.
2. A canceled reissue stayed valid for 100 ms plus twice the first attempt's latency.
3. A grant with an unknown outcome survived the documented procedure of listing an ACL and revoking each entry.

No workload named a link by its hash, dropped a call's future or listed and then revoked. The checks also had no rule for them:
each of these histories keeps R7, which speaks only of a write's base and its deadline.

## Decision

The observer gets three properties, written from `docs/guide/permissions.md`. They use true time, the true log and the application's calls.
The bound of 650 ms is a literal in each checker and not the client's constant, so a change to the client cannot move it.

| Option | Result |
| --- | --- |
| Draw the new calls among the existing ones, or add them to the list of five scenarios | Not built: each existing call or scenario would become rarer. |
| A second scenario generator with its own random numbers and new documents | Chosen. A seed keeps its number of other steps. |
| Treat a cancellation as an earlier deadline | Used in the fault test, which has one deadline for each call. The simulator has its own property, so that a failure names the cause. |

The fault test gets the same races at their own rate, and three scenarios that force each order through a proxy.
The client chooses the writes of `revoke_all`, so they have no tag. The checker attributes an untagged write to such a call only if it
consists of revocations on that call's document, and still recomputes every state root.

## Results on the faulty client

This simulator ran on `dddd2cd`, with `revoke_all` replaced by `list_acl` and one `revoke` for each entry. A seed ends at its first violation.
Of seeds 0 to 4,999, 1,632 failed:

| Property | Failing seeds | First seeds |
| --- | --- | --- |
| `RoleChange` | 651 (13.0%) | 6, 9, 18, 22, 28 |
| `AbandonedWrite` | 405 (8.1%) | 7, 10, 23, 37, 45 |
| `RevokeAll`, by a grant that had returned an unknown outcome and was applied before the procedure ended | 317 (6.3%) | 2, 16, 31, 48, 56 |
| `RevokeAll`, otherwise: the grant was canceled, or was applied afterward | 259 (5.2%) | 0, 52, 68 |

The last row includes canceled grants, for which `dddd2cd` made no such promise. Five of the six scripts fail there; the sixth expects a role change to succeed.
All three scenarios of the fault test fail too. In one run of about 3 s at 10 races a second, the random races alone re-created 19 links.

Broken variants keep each fault reproducible. Of the 1,000 seeds from 5,000,000, before the nodes compared their clocks:

| Variant | Failing seeds |
| --- | --- |
| `UncheckedReissue` | 143 |
| `UnboundedAttemptLifetime` | 79 |
| `UnfencedRevokeAll` | 126 |
| `SinglePassRevokeAll` | 20 |

No variant removes only the second fence of `revoke_all`. It matters when an unexpired attempt is stamped before the second listing and applied after it.

## Results on the fixed client

Before the nodes compared their clocks, 16,000 seeds from 30,000,000 and 6,000 from 4,330,000,000 violated none of the three properties.
The first range applied 9,358 role changes and refused 16,875, canceled 60,354 calls, of which 8,553 had a delayed reissue, and completed 26,340 calls of `revoke_all`.
With that comparison and its clock faults, 14,000 seeds from 31,000,000 and 6,000 from 4,340,000,000 passed every check.
A seed now averages 20 s of virtual time instead of 10 s.

## Wrong guesses

- The first scripts delayed an attempt for 1 s, and never saw a reissue. A client closes a connection after that much silence, which drops the delayed request. They use 900 ms.
- Seed 30,002,540 failed the progress check, once in 16,000 seeds, and looked like a fault of recovery. It was a fault of the simulator's count of bad disks.
  A node's second host was wiped, which lowered its incarnation. The first host then resumed, exceeded that incarnation, and counted as good.
  So the simulator emptied a third disk, and the cell rightly waited for an operator. A host must now exceed the highest incarnation that the other one ever had.
