# How much of the latency belongs to the machines

## Problem

On the test VMs, 20,000 checks/s beside 30,000 writes/s had a p99 of 37 to 52 ms, against a goal of 20 ms at fifty
times that rate. We assumed a defect in the rounds, and looked for it in the nodes' own histograms first.

## Finding

One cell of five 8-core VMs, with 17 million records and 10,000 writes/s. A node answered a read request in 3 to 11 ms on
average, and a call makes two requests. The rest was between the machines:

- Their network is a tunnel, run by one user-space thread on each VM. That thread was 40 to 65% busy with the writes
  and checks alone, and 79 to 85% busy in an instant herd, when it also dropped packets.
- The hosts took 0 to 27% of a VM's CPU time. A sleep of 2 ms ended up to 4 ms late at p99.
- Waking a thread on an idle virtual CPU costs about 50 us, so the core thread was 50% busy at 3,000 wake-ups a second.

`experiments/network-floor` therefore makes only a call's round trips and moves only its bytes. Each range is over
four client machines.

| | bare p50, ms | bare p99, ms | product p50, ms | product p99, ms |
| --- | --- | --- | --- | --- |
| one round trip | 2.4 to 4.0 | 5.9 to 8.7 | | |
| 4 trips, as a check with a group step; 7,000 checks/s without writes | 9 to 16 | 18 to 32 | 11 to 14 | 19 to 26 |
| 4 trips with the bytes of 333,000 checks/s; the product also took the writes | 11 to 24 | 40 to 61 | 31 to 40 | 70 to 93 |
| 6 trips and 92 KB, as a restore with a zone down; likewise | 18 to 37 | 26 to 160 | 23 to 27 | 47 to 52 |

So no implementation with these round trips and bytes reaches 20 or 25 ms there. The program overstates the floor in one
way: it makes every trip to one node, whereas a round waits only for the two fastest peers. It understates it in
another: it has no replication traffic. [Benchmarks](../docs/benchmarks.md) has the same comparison on 15 machines.

## Designs that would lower the floor

| design | saves | why not |
| --- | --- | --- |
| an index of each user's groups, read in the first step | 2 of a restore's 6 trips | A membership would be written to two shards, which needs a transaction across shards. |
| TLS early data, TCP Fast Open | 1 trip each | Both need state from an earlier connection, and a restored client's is weeks old. |
| closing every round to the two fastest peers | the second trip of 60 to 80% of rounds, with all zones up | A floor omits only rounds whose quorum includes the coordinator, so five coordinators with different quorums gain little. |
| fewer proof bytes | at most 12% | See [read-path](read-path.md#bytes-why-the-formats-stay). |

None was built.

## A mistake in the floor program

Its first version listened with the runtime's default backlog. An instant herd then took up to 49 s, which measured
retransmitted SYNs and would have flattered the product. It now uses the node's backlog.

## The instant herd

It moves 3.3 GB from ten nodes. The bare program needs 2.4 to 2.9 s for that, and the product 2.6 to 3.2 s, with the nodes'
client threads using 1.2 to 1.5 of their 8 cores on average. Both have a median of 1 to 1.5 s, and the monitored nodes retransmitted
1,300 to 3,800 segments in each of the product's runs.
