# A recovered cell allowed a deleted account

Found by an independent model. [The designs](lossy-recoveries.md) have their own entry.

## How it showed

An account of cell 0 was deleted while two members of cell 1 were down. The other three lost their disks, and the operator vouched for the two. `account-status` said `deleted`, and checks of cell 1's documents allowed the account indefinitely.
A cell that had lost the filter's activation let later deletions skip their marks. Putting the current disks back after a rollback lost the marks in the same way.

## Cause

A complete filter asserts that the shard holds a mark for every deleted account. A recovery that gives up writes kept that assertion.

## Fix

After either recovery, a shard signs nothing until it has appended a reset, which sets its stage to exactly `Required`. Checks, including those of 0.2.0 clients, then read the account's own shard, and deletions of its accounts mark every shard.
`consensus/resets.rs` has the argument that no quorum avoids a waiting member.

## Tests

Three tests in `test_recoveries.py` cover lost marks, a lost activation and returned disks, with two cells. They complete the filter again and audit the log, and one adds a learner. They use no shared archive.
`consensus/tests/resets.rs` withholds the reset while each waiting member reboots or loses its disk, and keeps one member on the earlier release.

In one run beside the released program, `vouch` refused while one member ran 0.2.0, that release's agent denied the account afterward, and its node refused the WAL. A backup of that ledger was restored and audited.
Two scripts in the simulator, `vouchers.rs`, run the recovery under its observer. Its random runs still never vouch.

## Cost

- Until `cluster activate-filter` is repeated, checks in that cell need the account's cell.
- In a cluster that never activated the filter, deleting an account of that cell then needs every cell, and clients of release 0.1.0 can no longer do it.
- Below `Complete`, a suspension reads one leaf of each shard to confirm its format version.
- All five members must run this release. The reset adds a leaf, a state record and a WAL trailer, only in a cell that has had such a recovery. `audit` of 0.2.0 then computes another state root and exits with 4, and by reading its learners diverge too.
