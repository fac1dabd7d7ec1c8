# A restart hid that the clocks were set back

Found by an independent model.

## How it showed

All five nodes restarted with clocks that were an hour earlier. A grant whose expiry lay in that hour then applied after a revocation of its document.

## Cause

A running node suspends expiries when the cell's time falls below the highest that it has seen. That value was only in memory.

## Fix

A node starts from the timestamp of the last entry in its WAL, if that entry has format version 3, whose timestamps three clocks have bounded. So two wrong clocks suspend nothing.

It takes the last timestamp and not the highest. With the highest, a corrected jump of a year would suspend expiries for a year, with no way out. Now a write and another restart end the suspension, which the runbook allows once no earlier request can arrive.

## Tests

Three tests in `consensus/tests/clocks.rs` cover a set-back, a forward jump and two fast clocks; the first two fail without the fix. `test_clocks_set_back.py` runs real nodes.

## Cost and limits

After a corrected forward jump, one restart no longer ends the suspension unless a write preceded it. A node cannot notice a set-back that stays above its last entry, nor one after its WAL has no entry left. An unplanned second restart after a write also ends the suspension.

## A withdrawn attempt

A second model found that this limit is unavoidable only for time that passed while the nodes were stopped: running nodes could store the cell's time.

A third model built that without a new format, as `experiments/idle-timestamps.patch`. While it accepts expiries, the leader of a cell's first shard appends an entry without a leaf
after each second without one. The case in `test_known_clocks.py` then passed, as did `test_clocks_set_back.py` and the simulator's tests. Nodes of 0.2.0 ran in the same cell,
and clients of 0.1.0 and 0.2.0 checked access. It was withdrawn, because:

- It changes a corrected forward jump. All five clocks of an idle cell jumped a year ahead for 4 s. Without the patch, a restart then ended the suspension. With it, expiries stayed suspended
  until a write and another restart. A node stores the same times in that case as when its clocks were right and are set back, so any stored time has this cost.
- Every member of an idle cell would have to sync its WAL each second. Five tests of the replica failed, of which four compare indexes or counts of entries.
- It only narrows the limit. The last second before a stop, and all time while the nodes are stopped, stay unrecorded.

A stored bound *ahead* of the cell's time would also cover that last second. It needs a new stored field, has the same two costs, and was not built.
