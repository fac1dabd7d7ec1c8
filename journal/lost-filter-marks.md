# A recovered cell allowed a deleted account

A reset now raises no stage to `Required`; see [paused filter writes](paused-filter-writes.md).

Found by an independent model. [The designs](lossy-recoveries.md) have their own entry.

## How it showed

An account of cell 0 was deleted while two members of cell 1 were down. The other three lost their disks, and the operator vouched for the two. `account-status` said `deleted`, and checks of cell 1's documents allowed the account indefinitely.
A cell that had lost the filter's activation let later deletions skip their marks. Putting the current disks back after a rollback lost the marks in the same way.

## Cause

A complete filter asserts that the shard holds a mark for every deleted account. A recovery that gives up writes kept that assertion.

## Fix

After either recovery, a shard signs nothing until it has appended a reset, which sets its stage to exactly `Required`. Checks, including those of 0.2.0 clients, then read the account's own shard, and deletions of its accounts mark every shard.
`consensus/resets.rs` has the argument that no quorum avoids a waiting member.

An independent model then broke the first activation of a ledger that had had a reset. `Required` no longer proved that every shard stores marks, so a deletion's marks were ignored, and a client that paused until after the activation deleted an unmarked account: 16 and 13 of 40 in two runs.
Now the activation's `Required` voids the permits of a reset shard, and below `Complete` a client marks once more after its permit. Ignored marks thus imply that the permit is void before the activation lists the accounts, and the client repeats its steps.
A client of 0.2.0 marks only once, so it can still lose its marks if it pauses between them and its permit for a whole activation.

## Tests

Three tests in `test_recoveries.py` cover lost marks, a lost activation and returned disks, with two cells. They complete the filter again and audit the log, and one adds a learner. They use no shared archive.
`consensus/tests/resets.rs` withholds the reset while each waiting member reboots or loses its disk, and keeps one member on the earlier release.

In one run beside the released program, `vouch` refused while one member ran 0.2.0, that release's agent denied the account afterward, and its node refused the WAL. A backup of that ledger was restored and audited.
Two scripts in the simulator, `vouchers.rs`, run the recovery under its observer. Its random runs still never vouch.

## Cost

- Until `cluster activate-filter` is repeated, checks in that cell need the account's cell.
- In a cluster that never activated the filter, deleting an account of that cell then needs every cell, and clients of release 0.1.0 can no longer do it.
- At `Required`, a deletion marks every shard twice.
- Below `Complete`, a suspension reads one leaf of each shard to confirm its format version.
- All five members must run this release. The reset adds a leaf, a state record and a WAL trailer, only in a cell that has had such a recovery. `audit` of 0.2.0 then computes another state root and exits with 4, and by reading its learners diverge too.
