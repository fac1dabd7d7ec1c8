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
A copied `data/` of a restore could have been lost in the same way. A node now synchronizes what it starts from.

| Instant herd, beside the fleet | Restores that completed in 10 s | Failed check calls; writes |
| --- | --- | --- |
| 1,200, beside 25,000 checks/s and 3,000 writes/s | all, after 5.7 s | 0; 0 |
| 2,400, beside twice those rates | 992 | 23%; 2% |
| 4,800, beside four times | 498 | 63%; 5%, with revocations among them |

**Without gateways, hierarchies do not keep their goodput once the fleet itself nears the capacity.** A direct restore there takes several trips, and each competes with the fleet's.

## The release, on machines of 8 cores
Each row is one run of `923030d2`, except the power loss, which ran on `52186a0e` without any `sync`. No answer was wrong.

| Deployment | Fault or herd | Restores: p50/p99 ms | Failed restores; check calls; writes | |
| --- | --- | --- | --- | --- |
| 15 voters and 6 spares, 50 million flat records, the headline | A zone is lost in the herd | 143/2,023 | 0; 0; 0 | The last spare was promoted after 12.6 s. |
| | It returns in the next herd | 75/692 | 0; 0; 0 | Its nodes became ready spares. |
| The same at 0.3 of the headline | All 21 lose power, 2 minutes after their installation | 96/7,012 | 1; 41; 14 | All shards served again within 6.6 s. |
| [The second target's](second-target.md), 2 billion records | 3,000 restores in one instant, at share 0.1 | 1,294/2,179 | 0; 0; 0 | The last was ready after 2.5 s. |
| | 9,000, at share 0.3 | 3,195/timeout | 124; 100; 3 | They are 13.7 GB. Revocations had a p99 of 4.4 s. |
| | The herd at 0.1, 10 s after all nodes restart with empty caches | 305/2,474 | 0; 0; 133 | A shard's writes stopped for up to 2.9 s. |

**What breaks first is the instant herd through gateways**, between 3,000 and 9,000 restores. At 175 MB/s the 30 gateways would need 3.8 s for the larger beside the fleet, but many had half of their cores.
Next is a saturated gateway's share for revocations, which failed with other writes at 0.7 of the rates. That is not traced. Healing, a zone's return and a power loss were not tried on the 60 voters.
