# Breaking points

## Questions
What breaks first in an instant herd, in a herd during healing, when the lost zone returns in a herd, and after a power loss of all nodes?
A power loss needs machines whose unsynchronized writes are dropped, and the others need separate links. Three cells with six spares are the smallest cluster that has all four.

## Three cells of four-core machines
`902f1a09` ran with 30 million records of the hierarchy, on 15 voters and 6 warm spares of 4 cores, without gateways, and with 11 load machines. The load was 4% of the second target, which is near their capacity:
1,200 restores in 30 s, 40,000 checks/s and 1,200 writes/s. Each row is one run. No answer was wrong.

| Fault during the herd | Restores: p50/p99 ms | Failed restores; check calls; writes | What happened |
| --- | --- | --- | --- |
| None; the first 7 s of the last two runs | about 170 at the median | 0; 0; 0 | |
| A zone is lost, and spares replace its five voters | 680/2,753 | 0; 0; 0 | Checks had a p99 of 795 ms. |
| That zone returns | 228/1,237 | 0; 0; 0 | Its nodes became ready spares, and one replaced a slow voter. |
| All 21 machines lose power, minutes after their installation | timeout | all later calls | **No node started again.** |
| The same after a `sync` | 3,768/timeout | 355; 30,291; 651 | Writes resumed after 2 s and checks after 3 s. The backlog lasted 23 s. |

**The first power loss found a bug.** The installer had copied `node.toml` and the keys without `fsync`, as `scp` does, and the nodes never synchronized them. They were empty afterwards, although the nodes had acknowledged writes.
A copied `data/` of a restore could have been lost in the same way.

| Instant herd, beside the fleet | Restores that completed in 10 s | Failed check calls; writes |
| --- | --- | --- |
| 1,200, beside 25,000 checks/s and 3,000 writes/s | all, after 5.7 s | 0; 0 |
| 2,400, beside twice those rates | 992 | 23%; 2% |
| 4,800, beside four times | 498 | 63%; 5%, with revocations among them |

**Without gateways, hierarchies do not keep their goodput once the fleet itself nears the capacity.** A direct restore there takes several trips, and each competes with the fleet's.
