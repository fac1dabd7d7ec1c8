# A node could not replace a WAL on a volume of its own

Found by an independent model, on real processes. With `wal` as a mount point, every start after a lost or corrupt WAL, or after a learner's promotion, ended with `Device or resource busy`.

## Cause

The start renamed or removed the directory. By reading, it also replaced a symbolic link by a directory, which moved the WAL to the data volume.

## Fix

The segments are removed in place, and a corrupt WAL's go to `wal.damaged` as before. The rename was atomic, and this is not. Spare segments still hold released frames, so what an
interruption leaves could open as an older WAL. A marker file therefore makes the WAL count as corrupt until the removal is complete.

`node_recovers_from_a_corrupt_or_empty_wal_on_a_volume_of_its_own` failed with that error before the fix. `interrupted_discard_leaves_no_wal_that_opens` covers the marker.
The cost is one copy of a corrupt WAL to the data volume.

A new tester, also an independent model, showed that this copy could fill the data volume, after which the node could not start. It is now made only if twice the reserve remains.
`corrupt_wal_is_not_copied_into_the_reserve_of_the_data_volume` failed before that.
