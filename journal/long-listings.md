# Long listings, and a head file for a thousand commands

Times are from a shared, busy VM with five local nodes.

## Listings

A listing read all its pages again until they had one version, under one timeout, and held pages, entries and output in memory together.

| Option | Verdict |
| --- | --- |
| the node retains a version for the listing | state for each client in a node, lost at a failover |
| correct later pages back to the first version | needs no temporary file, but a leaf does not show whether a removed principal was a member |
| **correct earlier pages forward to the last version** | the newest write to a principal gives its entry exactly; memory follows the writes during the listing |

Pages are in the order of digests and the output in that of principals, so a long listing is an external merge sort with runs of 262,144 entries.

| `group list --json`, 2 million members, one run each | dddd2cd | Now |
| --- | --- | --- |
| idle | 26 s and 2.0 GB, with `--timeout 90s` | 12 s and 74 MB |
| up to ten members added each second | no result within `--timeout 40s` | 9 s and 99 MB |

The agent's peak was 141 MB for the second listing.

## The head file

A process held the lock while it fetched consistency proofs. It now links without the lock, and after locking only confirms that the file needs no further
proof. The smaller of two linked heads becomes the ancestor for that comparison, so a process that is behind the file is done after one link, and writes nothing.

| 1,000 concurrent `grant` commands | Failed, in alternating runs |
| --- | --- |
| dddd2cd | 657, 691, 528, 439, 669 |
| no network call under the lock | 88, 7 |
| **also: the timeout begins anew while others write, and a timeout forces no later write** | 0, 0, 0 |

The guess was that the first change would be enough. But each new head still costs two fsyncs in turn.
