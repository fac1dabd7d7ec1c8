# A new cell's formatted `data/` could be copied again

Found by an independent model.

## How it showed

After the handover, eight revocations were acknowledged by the new cell. Its five hosts then got the formatted `data/` of `add-cell` again, and the command was repeated.
The cell copied the source's log up to the seal, activated a second time, and allowed the revoked grants.

## Cause

The format record asserts that a node has acknowledged nothing. That is true once, but the record can be copied at any time.

## Fix

The witness must be outside the disk. A founding member of a new cell that starts on a disk without an incarnation records that disk as damaged.
The damage ends when three members of the shard's source answer a ping of this incarnation, in a frame that names the manifest of the copying phase. A source reports a shard only after its log recovery.

The design had the node persist nothing while it was undecided. Recording the damage at once is simpler: a crash needs no special case, peers see an ordinary damaged disk, and the sources can confirm any damaged disk during the copy.
The first version applied the rule to every formatted member of a moved-to cell. By reading, that would have blocked a restore after a move, whose members are formatted too. It now applies only to the cell's first members.

The simulator's operator signed the handover at any time, even 70 ms after the new nodes had started, and the move then never ended. The command has always waited until all five have copied their shards, so the simulator now waits for their log recovery.
Sixty further seeds with moves passed.

## Test

`formatted_data_that_is_copied_again_undoes_no_revocation` copies the disks with the current manifest and with that of the copying phase, and then recovers on the real disks.

## Cost

A new cell waits for one answer from three members of each source. No format or message changed. A source of release 0.2.0 answers before its log recovery, so the proof is weaker until the sources are upgraded.

## The `data/` of `init` and `restore`

It has no other cell as a witness. With all five hosts rebooted on a second copy, a restored cluster allowed a revoked grant, and a new one certified an empty ledger.

The witness is now the host. A member writes `node-ID.started` beside its manifest and in the [host directory](fence-record-copy.md), before the first message that follows its log recovery. If that file exists and the WAL holds only its format record, the disk counts as damaged.

- The file holds the member's public key, because a second `init` or a trial restore can reuse an id on the same host.
- Writing it at the first start would be wrong. An operator who starts the services before `data/` has arrived could then never found the cluster.
- It holds no incarnation. That would also make the current disks damaged when they are put back after a rollback.
- A node that cannot write the file logs a warning and runs, as it does when it cannot update its manifest.

`tests/python/test_formatted_data.py` covers both commands and the early start. It costs one synced file for each member. An existing cluster gets the file at its upgrade.

## Not closed

If three or more hosts lose both files together with `data/`, and get the original node directories again, they hold exactly the bytes of their first start. That start must found the cluster, so no node can refuse the second.
Only a surviving peer's higher incarnation or a client's newer head shows the difference. `test_known_formatted_data.py` is expected to fail for that. The deployment guide has the operator delete the copies of `signing.key` and `data/`, which prevents it.

A second model checked this argument and found that it holds, for `init` and for `restore`, each of which now has an expected failure.
