# Every audit read one mark for each deleted account and shard

A regression of [audit-account-marks.md](audit-account-marks.md), found by an independent model. With 64 shards and 50,000 deleted accounts, an `audit --state` without a new leaf
made 3.2 million reads. It took 30 s instead of 0.06 s, on a busy host.

The proof of one mark holds its whole bucket, of up to 128 marks. The audit now sorts all accounts by fingerprint, reads the mark of every 64th, and decides the others from the
buckets. It repeats that for those that no bucket has covered. The model's script then took 1.6 s with a debug build.

Checking only the accounts of new leaves was rejected by reasoning. The state would have to remember unrepaired findings, and interrupted and older audits.

`test_audit_does_not_read_a_mark_for_each_account_and_shard` in `tests/python/test_audit_account_marks.py` counts the nodes' requests, and failed before the fix.

## Cost

No format or protocol changes. The audit holds 33 bytes for each deleted or suspended account. Its time still grows with accounts times shards, also with `--state`.
