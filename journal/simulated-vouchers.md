# The simulator's random runs never vouched

An independent model listed this gap in the tests. Only scripts covered the loss of three disks, and none of them lost a write.

## Design

Seeds from 2^36 on are a separate kind of run, so that the existing seeds draw the same numbers. Three times in a run, a random cell loses three disks, in any phase of a move. Calls, faults and steps of the move continue between the vouchers.

In about half of the losses, the survivors stop first and miss a write to each shard, or a whole handover. The observer then forgets exactly the entries that they lacked, and the clients forget their heads. It checks all promises for the remaining history, and that every later head includes a reset.

## Results

With the fixes for a [source](source-lost-in-handover.md) and a [new cell](lost-activation.md), 1,500 seeds passed. They had 4,500 losses, of which 1,722 lost writes and 270 a handover. They found no further bug. The test runs 40 seeds.

Three of the first 1,000 seeds failed in the harness. In two, a power loss had ended a voucher, and the operator repeated it only while all three nodes were still waiting. In the third, a source member with a truncated WAL applied its old seal again, after the observer had discarded it. No node receives that entry, so the observer now ignores earlier cells after a loss.

## Not covered

A source never loses writes that a new cell has copied, because the observer has one history. `test_move_recoveries.py` covers that. The runs have no learners, replacements or fences.
