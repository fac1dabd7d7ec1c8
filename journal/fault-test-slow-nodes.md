# Slow nodes in the fault test

No recorded history covered a member that is alive but slow. Six scenarios now do, and a seventh blocks one disk read.

| Decision | Options | Choice |
| --- | --- | --- |
| Packet loss | `netem`: the development kernel lacks it. `nft`: an extra install. Either needs a namespace for each node, because a node reads its host's TCP counters. An emulation in the proxy. | The emulation. It tests safety under late, bursty delivery, but not the detection of loss. |
| Clients of a delayed node | Proxy every client port in every scenario, or restart one node behind a proxy. | The restart, so that the other scenarios keep their direct connections. |
| A read that reaches the disk | A restart does not evict old leaves, since the node loads its last 16 MiB. The first version relied on it, and failed. | Write 1,100 leaves, evict the file from the page cache, and wait until the shim has blocked a read. |

`stalled-read`, ported to `dddd2cd`, fails there: the check behind the blocked read ends as `Unavailable` after its 60 s timeout.

Detection was first required for the 300 ms delay on any machine. On two saturated cores the node was not named in 120 s, and on a host with a load
average near 180 it took 27 s. No round trip counts while any peer reports congestion, which is the probable cause. The two CPU faults were not
named in 120 s either, at a load average above 200. So those three are required only with `--check-timing`, which has not yet run on an idle machine.
At a load average of about 100, both CPU faults passed with it. Both disk faults were named in every run.

## An open failure in an overload

On `8b12a53`, `run --seed 21072 --account-filter` failed in `slow-disk`, at a load average of about 190 on 32 cores: 2 of 1,000 clients had not restored after 120 s.
Its 2.2 million operations broke no promise. About half of the checks had timed out even before the fault, and both clients received some of their answers.

In the last 90 s of that herd, the client pinned to the slow node got 52 to 89% of its checks answered in each 10 s. Those pinned to the other nodes mostly got less than 20%.
At the end, the slow node's share was 100% all the same, for the cause `disk_sync`. So reads may avoid the only node with spare capacity because of a delay that
mainly concerns writes. [The fleet simulator shows that effect](slow-nodes-in-overload.md).

## Coverage that depended on chance

The six tests require that the checker saw a write that applied by its send time. On a machine with a load average above 400, three runs had none. The scenario now provokes one
beside the slow node, before the zone fails, and the assertion is unchanged. A model that did not write the step read it: it only adds calls, and delays the zone's failure by at least 0.5 s.
A like script for a restore's allow without a version never produced one, so that assertion still relies on the random workload. Its count has been as low as 2.
