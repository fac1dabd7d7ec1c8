# The headline of release 0.4.0

## Questions
1. With a billion records, does the state with its listing index fit the reference machines, and does a herd finish just after a restart?
2. On the same machines, alternately, how does the headline compare with release 0.3.0 and with the baseline?

Both need the ten live servers of the reference deployment, and 24 load machines.

## A billion records before the memory fix
`902f1a09` built the records in 5.2 to 7.5 minutes on each node. The largest cell had 344 million, in 23.4 GB of state, which left under 1 GB of these VMs' disks. One run each; no answer was wrong.

| | Restores: p50/p99 ms; none failed | Failed check calls | Resident memory, of 33.7 GB |
| --- | --- | --- | --- |
| The headline | 92/322 | 0 | 29.2 GB |
| 10 s after a restart of all live nodes | 463/1,262 | 6% | **30.1 GB** |

The cache had its default of 21 GB. Another 6 GB lay outside its accounting at rest, and 3 GB more under load. So the default cache now [stops growing when memory is short](node-memory.md).

**Wrong guess.** I gave each S3 server a second, smaller volume. It filled both evenly, so two builds failed when the smaller was full.
