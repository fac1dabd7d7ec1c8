# A client of format version 1 and suspensions

Replaced by [format-5](format-5.md), which ends the support for programs before release 0.3.0.

## Problem
A client of `3582383` must never allow what a suspension denies. It cannot decode a suspended account. But it reads the account once, in parallel with the document, and does not order the two reads.
[A review](format-3-review.md) noted that it could miss a suspension, and the manual said so. The result is worse than a stale answer:

| The suspension | Order of events |
| --- | --- |
| begins | the account is read, it is suspended, it gets a grant, the document is read |
| ends | the document is read, the grant is revoked, the account is resumed, it is read |

In both, the account has access at no instant. A script (`experiments/suspension_race.py` at ab8da137) pauses the document's node to produce the first order. Against `368ab8d`,
the released program printed `allowed as owner`. `dddd2cd` read the account again, and was told to upgrade.

## Options
In the first order, nothing has happened when the account is read. So only the document's shard can refuse, and it must know of the suspension.

| Option | Defect |
| --- | --- |
| Refuse every account that the filter marks | It also marks deleted accounts, and some active ones. A refusal covers a shard's part of a request, so old restores would fail in a cluster without any suspension. A cluster may have no filter. |
| A suspension marks further fingerprints | The same, at a lower rate. |
| Refuse all such clients after the first suspension | One suspension would stop every old server. |
| A suspension waits until older checks have ended | It needs a clock and a bound on the clients' timeouts. |
| **A notice on every shard, before the suspension** | Chosen. |

## Safety argument
Each step of that client's check reads the document, and its check of a membership reads the group. If such a read has no notice, the account had never been suspended until its instant,
because every shard acknowledges the notice before the suspension is sent. Notices are never removed, and `cluster restore` copies them to all shards.
A shard below format version 3 ignores a notice, so the suspension then fails.

## Costs and limits
- A suspension needs every cell even without a filter. It adds a record to each shard, and about 17 bytes to each log. With a filter, the notices run beside the marks and add no step.
  A debug build imported 30,000 suspensions on four shards in 2.5 s.
- A resumed account stays refused for those clients.
- That client cannot verify a notice's absence, so here it trusts its node. As with marks, the suspending client is trusted to keep the order.
- Its similar race with a deletion remains. That record is not new, and refusing it would have the first option's defect.

With notices, the script's check is told to upgrade. A test of the CLI sends both reads with wire version 1, and fails against nodes of `368ab8d`. The simulator sends notices, but has no client of that version.
