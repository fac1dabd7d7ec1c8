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

`experiments/network-floor`, which [the benchmark's floor](where-the-time-goes.md) has since replaced, therefore makes only a call's round trips and moves only its bytes. Each range is over
four client machines.

| | bare p50, ms | bare p99, ms | product p50, ms | product p99, ms |
| --- | --- | --- | --- | --- |
| one round trip | 2.4 to 4.0 | 5.9 to 8.7 | | |
| 4 trips, as a check with a group step; 7,000 checks/s without writes | 9 to 16 | 18 to 32 | 11 to 14 | 19 to 26 |
| 4 trips with the bytes of 333,000 checks/s; the product also took the writes | 11 to 24 | 40 to 61 | 31 to 40 | 70 to 93 |
| 6 trips and 92 KB, as a restore with a zone down; likewise | 18 to 37 | 26 to 160 | 23 to 27 | 47 to 52 |

So no implementation with these round trips and bytes reaches 20 or 25 ms there. The program overstates the floor in one
way: it makes every trip to one node, whereas a round waits only for the two fastest peers. It understates it in
another: it has no replication traffic. [Benchmarks](../docs/reference/benchmarks.md) has the same comparison on 15 machines.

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

With 12 load machines, the following made the network look like the whole limit. That was wrong; see the next section.

It moves 3.3 GB from ten nodes. The bare program needs 2.4 to 2.9 s for that, and the product 2.6 to 3.2 s, with the nodes'
client threads using 1.2 to 1.5 of their 8 cores on average. Both have a median of 1 to 1.5 s, and the monitored nodes retransmitted
1,300 to 3,800 segments in each of the product's runs.

## The instant herd from 32 load machines

The 12 load machines were part of that limit. From 32, the bare program takes 1.3, 1.4, 1.4, 1.4, 1.6, 2.2 and 2.2 s, and the product still takes 2.6 to 3.1 s.
The closed-loop rate of checks doubled, and their p99 at 1 million/s fell from 158 to 91 ms; the build changed too.

| Guess | Test | Result |
| --- | --- | --- |
| The background writes take the tunnel | the herd without writes | 3.1, 2.6 and 3.2 s: no gain |
| Repeated races and second handshakes amplify the load | all three of the connector's delays at 1 s; one run on a warming cache | 3.5 s, between runs of 4.4 and 3.0 s |
| The node's lowered budget refuses too much | the limit off; one warm run | 3.0 s with 1,900 refusals, against 2.6 to 3.1 s with 13,000 to 31,000 |

A temporary build logged each step on two load machines, in the run of 3.0 s. Each cell is the median and the 90th percentile, in ms:

| Step | Duration | Ends after |
| --- | --- | --- |
| TCP connect | 70, 130 | |
| Connection, with TLS | 240, 550 | 470, 1,110 |
| First request | 510, 850 | 990, 1,500 |
| Request for the groups | 350, 700 | 1,460, 1,880 |

So the three steps queue one after another, and the bare program has only one large step. The median connection starts about 230 ms late, presumably because a load machine
starts 375 clients on 8 cores. A connection made 1.2 TLS handshakes on average, and 9 to 16% more connections opened than the three of each client. The last 1% of the
clients take a further 0.3 to 0.6 s. The nodes used about 5.5 CPU seconds each.

A packet capture then found the causes: see [instant-herd](instant-herd.md).

## A short listen backlog

With `net.core.somaxconn` at 128 on restarted nodes, all zones up, 12,000 clients in 5 s had a p99 of 240 ms. Two instant herds then lost 2,298 and 2,687 clients to their timeout of
10 s, with 15,000 and 21,000 hedges. The cache was still cold, which alone had cost 7.2 s with the default backlog, so the two causes are not separated. The connector's test models a
dropped SYN. It does not model a connect that completes at the client while the node's accept queue drops its last packet, which was the suspected cause. [That guess was mostly wrong.](instant-herd.md#a-short-listen-backlog-and-a-cold-cache)

## The tail of writes

We tested whether the nodes' deliberate waits set the p99 at 30,000 writes/s. They do not. Three alternating runs of 5 s on the reference deployment:

| Setting | Median, ms | p99, ms |
| --- | --- | --- |
| default | 15.6, 16.9, 18.0 | 30, 38, 37 |
| rounds of writes are pipelined after 0.75 ms instead of 10, which doubles the rounds | 16.1, 16.2, 17.4 | 35, 35, 37 |
| a request's writes wait 3 ms for each other instead of 15 | 16.6, 15.9, 17.4 | 40, 36, 38 |
| Raft's batches are at most 1 ms apart instead of 4 | 16.3, 18.9, 18.0 | 37, 38, 39 |

Another set of VMs had 50, 41 and 55 ms with the default.
