# Slow nodes in an overload

The [fault test](fault-test-slow-nodes.md#an-open-failure-in-an-overload) and the [calibrated fleet model](fleet-calibration.md#tests) left four failures of the rules for
[slow nodes](slow-nodes.md). We printed every member's reported delays and share ten times a second. Unless noted, the figures are from the fleet simulator, with one rule switched at a time.

The changes below were [merged later](remaining-load-faults.md#the-fleet-tests-on-the-calibrated-model). By themselves, three fleet tests fail with them that pass on their base, `196aed6`.
With a zone down, the slow node's clients have 2.03 times the others' p99 on one core, and 2.26 times with a delay, against a limit of 2. In the herd with small packets, one of 210 revocations
fails, but only with the change to the loss rate. Without that change, all three passed on `d6a5f9d`. Any change in timing may move them, but their causes were not traced.

## Clients left a slow disk for overloaded peers

The window keeps a node's CPU and link waits near 50 ms, and moves the rest into the admission queue. Members compared only the former. A sync of 100 ms
therefore looked worse than a peer whose reads queued for seconds.

Each member now reports that queue's wait: its length divided by its rate, for reads and restores only, so that an import does not count. The wait limits the share,
and leaves the member slow, because its syncs would still delay the shards that it led. It counts as at most 2 s, which a hung disk soon exceeds.

`slow-node --scale 64 --warmup 4s --slowdown slow-disk --check-rate 380000 --herd-duration 8s`, with seeds 1 to 3:

| | Median check, ms | Failed checks | Checks/s, thousands | Restore p99, ms | Retries |
| --- | --- | --- | --- | --- | --- |
| without the limit | 1,235, 1,174, 1,125 | 1, 21, 3 | 338, 328, 341 | 508, 357, 370 | 1.2, 0, 0.4% |
| with it | 382, 517, 534 | 0, 0, 0 | 385, 381, 363 | 346, 353, 331 | 0.2, 1.4, 1.7% |

The fault test's `slow-disk` then ran once with each version, at default rates on four contended cores each. Both passed, so its failure was not reproduced. 38% of the operations
failed before and 31% after, and the first herd took 34 and 35 s. The share was 100% at the one sample of each run, so that pair does not show the limit at work.

## The last node to drain its queue lost its shards

The elections of `random --calibrated --seed 4` were transfers. After an overload, one healthy node still had a backlog when its peers were idle, so its round trip of 45 ms made it slow.

The first rule ignored only a round trip below 70 ms while the member had a queue, and left five such elections. The kept rule also covers waits for a CPU and for disk reads.
It applies only to a queue that has lasted since the others had queues too, because a pinned node has one as well. That seed then has none. Of seeds 1 to 16, no other had any before.
The cost is that a node which really is a little slow keeps its shards until that queue is empty.

## Clients moved although all nodes were slow

When every node stops for 30 of each 60 ms, a member's round trip is either 2 or 33 ms, depending on where the pings fall. The threshold of the round trip now includes
the others' CPU wait. With seeds 1 to 4, the largest share fell from 2, 16, 16 and 10% to 0.

## A pinned node's clients returned

A node on one core looks healthy once its clients have left. Half of them were back 3 s later, and it took as long to detect that as the first time.
`slow-node-zone-down --calibrated --scale 32 --warmup 6s --slowdown one-core`, with seeds 1 to 12:

| For a member that is already slow | Its clients' check p99 in seeds 3, 7 and 10, ms | Seeds above twice the others' p99 |
| --- | --- | --- |
| as before | 138, 335, 148 | 3 |
| no wait for the others' reports | 111, 239, 148 | 2 |
| that, and the upper quartile of its CPU waits | 89, 135, 59 | 1 |
| **that, and the least of its last three CPU waits (kept)** | 73, 176, 148 | 2 |

The quartile was rejected, because a healthy host's stalls reach it. In one of three runs, a recovered node was still fully avoided after 39 s. With the kept rule, its clients were back after 21 s in all three.

This failure is only reduced. Nothing but the clients' return tests the node, and removing that needs a measure of its spare CPU capacity.

## A healthy node's retransmissions

`healthy_cell_avoids_no_node` then failed with a share of 2%. A few retransmissions had made a loss rate of 1.9%. The rate now ignores one retransmission in each tick.
With seeds 1 to 6, the largest share fell from 2, 0, 0, 0, 1 and 8% to 0, 0, 0, 0, 1 and 3%. So that test still depends on its seed. The two remaining shares were not traced.

## A failure of the hung-disk test that did not recur

`herds_restore_beside_a_node_with_a_hung_disk` failed once at a load average of 400, and its message was lost. It passed 12 runs on two contended cores before these changes, and four on one core
during them. Its cause is unknown. One candidate is its assertion that some restore returned an allow without a version, which depends on a race: that count ranged from 2 to 238.
