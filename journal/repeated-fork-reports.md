# A client's reports fenced the recovered cell, and ended too early

Found by an independent model. It is a part of [the lossy recoveries](lossy-recoveries.md).

## How it showed

An agent proved a rollback, and its report fenced the shard. The operator put the current disks back. The agent held only heads of the
current history, but its next check fenced those disks.

By reading, a report also counted as done after two members had confirmed it, and a report for a shard that had moved was refused
until the client learned of the move in another way.

## Cause

- Every call that failed on the stored evidence scheduled that evidence again.
- A report held both heads, also in each retry. One of them is from the rolled-back disks, and the current ones lack it.
- Two fenced members spread the fence, but until they have, the other three can sign a handover.

## Fix

The stored evidence is reported once. A conflicting head that arrives later is new evidence, and is reported by itself, so a second
rollback that erases the fence is fenced again.

If a response conflicts with a trusted head, the report holds only the head that the cell lacked. That head cannot fence disks that
hold the lost writes, however late it arrives. Evidence from a head file, a cursor or an audit may not show which history the cell serves, so its first
attempt holds both heads, and each retry only the missing one. Giving up on undecided reports was rejected: a rolled-back cell that
was unreachable for a moment would keep serving.

A report needs three confirmations. It adopts the manifest of a redirect, asks for the manifest after a refusal as invalid, which is
how 0.2.0 answers for a moved shard, and repeats the report in the shard's new cell.

## Tests

`tests/python/test_fork_reports.py` and `crates/client/tests/mock/fork_reports.rs`. Each test failed without the fix.

## Cost

No format or wire change. With exactly two members reachable, a report is now retried where it was done. A client whose own head is
from the discarded history still holds true evidence against the current disks; this change does not address that.
