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

A second model found that this limit is unavoidable only for time that passed while the nodes were stopped: a running node could store a bound ahead of the cell's time
and resume from it, which would close the case in `test_known_clocks.py`, and has not been tried.
