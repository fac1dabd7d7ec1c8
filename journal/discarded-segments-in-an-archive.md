# After a recovery, the audit reports a shared archive as altered

Found by an independent model, on the programs of 0.4.0. **It is not fixed.**

- **How it shows:** a recovery continues from a disk that lags behind an archived segment. Once the new log fills that segment, `audit --archive` reports `altered`.
- **Cause:** a recovery keeps the archive's location, where the discarded history has the names of the next segments. The nodes keep theirs local, and log the objects to move away, so nothing is lost.
- **Test:** the expected failure in `tests/python/test_known_discarded_segments.py`.

These were rejected by reasoning, and none was built:

| Option | Defect |
| --- | --- |
| The audit accepts a segment that differs from a generation's first leaf onward | Whoever can write the archive could then end every audit at that segment, without a finding. |
| Each host moves the later segments aside at its first start | A host that starts late would move the new history's only copies. It needs the objects' roots in the survey. |
| The command moves them | It cannot reach a directory on the hosts. A recovery that begins again from newer disks needs them, and their watermarks name them. |
| A new location, as in a restore | The recovered nodes rely on the old one for all earlier segments, and other cells share it. Each node would need two archives. |
