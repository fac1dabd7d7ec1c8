# `audit` passed a deletion without its filter marks

Found by an independent model: a writer with its own client can write a permit without the marks, and delete an account. Checks on other shards then allow that account.
Each shard's log is valid on its own, so `audit` reported nothing.

After a replay without findings, the audit now lists the deleted and suspended accounts with proofs, and then reads their marks from each shard whose filter is complete. Marks precede a
deletion, so a concurrent one causes no finding. A shard below that stage, as after a reset, is skipped. A missing mark is an `unmarked_account`, with exit code 4.

The first version also ran after other findings. An existing test showed that a shard with a wrong state root then replaced its finding by an invalid proof.

`tests/python/test_audit_account_marks.py` failed before the fix. This detects the deletion and does not prevent it, so the expected failure for the check remains.

A second model found that no shard can prevent it in this format, since it cannot see another shard's marks; a permit that carries their certified proofs would, and has
not been tried.

## Cost

No format or protocol changes. Every audit, also with `--state`, lists the accounts and reads each shard's filter: see [audit-mark-reads.md](audit-mark-reads.md).
