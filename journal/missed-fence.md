# A member that missed a fence spread it to the current disks

Found by an independent model, which followed the runbook's "Fenced shard" with faults. Release 0.2.0 has it too.

## How it showed

A zone was down during a fence. Its current disks were put back, and two other nodes started once more on their fenced disks. The runbook says that the cell waits for such nodes.
Instead, up to three current disks were fenced for good, in 5 of 5 runs. With one late node, three current disks counted as damaged, in 4 of 9. No answer was wrong.

## Cause

Only a node with a fence record ignores peers on fenced disks. A node that was down has none until a peer's recovery answer passes it on, and the fenced peers' frames could come first.
It then adopted their fence and their incarnations, which made the other current disks look old.

## Fix

An undamaged node that starts log recovery drops the frames of fenced peers until two unfenced peers have answered, or three peers have turned out to be fenced. At most two members miss a fence,
so two unfenced peers include one with a record if the disks were put back. The node signs nothing meanwhile. A voucher ends the wait.

I first planned to wait for all unfenced peers. That would have stopped a cell with one fenced member, one dead member and one reboot. Sending the reported head with each fence would be exact, but changes the wire protocol.

The first version waited even beside three fenced peers. Another independent model showed the price: a discarded disk then stayed unfenced while a member was down, and its log later replaced the current ones in 4 of 5 runs.

## Test

`tests/python/test_missed_fence.py` has one and two late nodes, which both failed before. Two more tests show that old disks still adopt the fence.

## What remains

Current disks are still fenced, or count as damaged, if three nodes start on fenced disks, or if an emptied node starts beside one. Without a record, a node cannot tell three fenced peers from those of its own history,
unless the fence carries its head. `test_known_missed_fence.py` is expected to fail for the first case. No answer was wrong.

## Cost

No format or wire change. A rebooted node that missed a fence shows as waiting, not as fenced, while it reaches fewer than three fenced and fewer than two unfenced peers. The wait does not protect a node that keeps its runtime mark, which the runbook empties.
