# Learners

## Problem

A cluster could not grow, and more cells make every client pay more: a restore on 80 nodes took 28 requests. Proofs need no trust, so
serving them can scale apart from voting. [The design](../docs/internals/replication.md#learners) describes the result.

## Decisions

Only the last row was decided by building both options. The others were reasoned.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who runs a learner's round? | A voter, which makes the learner's nonce root a leaf of its own next round. | The learner asks three voters itself. Each voter would sign for each learner, and the learner, which always trails, would need two trips across zones. It would also have to repeat the rules for superseded incarnations. |
| How does the proof stay an RFC 6962 proof? | The learner pads its tree to 2^h leaves. Leaf j of the subtree at index i of n is then leaf i·2^h + j of n·2^h. | A second proof in the response, which changes the verifier. |
| How does it get the log? | Committed entries from any replica, by a cursor. | Raft's learners. They load the leaders, enter their flow control, and cannot relay. |
| Does it keep a WAL? | No. A snapshot transfer already replays only the missing leaves when that is cheaper than a copy. | A WAL costs an fsync on every learner, for data that five voters hold. |
| Where is it listed? | In a separate list that the root key signs. | In the manifest. Released clients could not decode it, and each change would outdate every client. |
| What does its greeting prove? | It takes the role of the first of the two nodes. | Two signed statements, which cost a restore a fifth signature check. With one, R4 through a lying learner rests on one voter, as it does through a lying voter. |
| Does a promoted learner keep its id? | No. | Its old TLS certificate would authenticate a voter's Raft messages. |
| Do voters keep a share of the clients? | Only below 12 serving learners. The threshold lies between the two sizes measured, and was not tuned. | Always an equal share; see below. |

## On separate machines

Commit `368ab8d`, with a zone down and load machines of 8 cores. The variants alternated on the same voters: for a run without learners, those were stopped and the clients had no list.
Cells list the three runs in order. No call failed, and none had a wrong answer.

### 80 nodes of one core

Five voters and 21 learners were destroyed, which left 10 and 44. Ten machines ran `--records 2000000 --fleet-clients 300 --write-rate 750 --check-rate 6250 --warmup 5s` with either
`checks --batch 192 --duration 5s` and 20 clients and callers for each live node, or `herd --clients 120 --arrival-window 6s`.

| | 15 nodes | 80 nodes |
| --- | --- | --- |
| Checks/s with the fleet's, thousands | 135, 135, 131 | 893, 895, 838 |
| For each live core | 13.5, 13.5, 13.1 | 16.5, 16.6, 15.5 |
| Mean steal of a voter, and of a learner, in cores | 0.2 | 0.2, 0.16 |
| A restore's requests, and its follow-ups | 3.00, 2.97 | 3.00, 2.96 |
| Its signature checks | 11.6, 11.5, 11.4 | 11.6, 11.6, 11.6 |
| Its median, ms | 39, 37, 42 | 57, 48, 53 |

A ratio above 1 is an effect of the small machines. The VM's network tunnel takes half of the busy time, and rounds and appends grow until they fill what is left of a voter's core: under the fleet alone a voter was 60% busy, and a learner 21%.
A first attempt on one such cell used five times this fleet. That overloaded the three voters by itself, and would have made the ratio meaningless.

### One cell of four-core nodes

Seven machines ran `herd --working-set 85 --records 1000000 --fleet-clients 6000 --write-rate 5000 --check-rate 42000 --warmup 5s` on 21 shards. The learners of the failed zone were listed and never started, so 7 of 10 and 14 of 20 served.

| `--clients 6000 --arrival-window 0s` | The last is ready after, s | Connections of a restore |
| --- | --- | --- |
| No learners | 3.91, 3.13, 4.01 | 1.4 to 1.5 |
| 10 learners, which the clients know | 1.18, 0.97, 1.01 | 1.0 |
| 10 learners, to which voters redirect them | 1.22, 1.06, 1.02 | 1.7 |

| `--clients 1200 --arrival-window 6s`, mean of the voters | No learners | 20 learners |
| --- | --- | --- |
| The process, cores | 1.37, 1.30, 1.37 | 0.95, 0.88, 0.98 |
| Its core thread | 0.35, 0.32, 0.34 | 0.43, 0.39, 0.47 |
| Its client threads | 0.63, 0.61, 0.65 | 0.09, 0.09, 0.09 |
| Received and sent, MB/s | 29.9, 28.8, 29.4 | 15.4, 12.9, 16.4 |
| Thousands of packets/s | 21.0, 19.8, 20.0 | 20.2, 17.4, 21.9 |
| The median check, ms | 18, 24, 19 | 24, 30, 23 |

Half the CPU is out of reach at this load: the core thread, applying and the WAL are already 54% of a voter that serves the fleet itself. Learners save bytes and no packets.

## In the simulator and on one machine

Simulated figures use `freshledger-fleet-simulator --calibrated --account-filter --cooldown 0s`, with a zone down,
and are single runs unless a range is given. One cell with 22 learners stands for a third of 81 nodes.

| | No learners | Equal shares | Voters spared |
| --- | --- | --- | --- |
| Checks/s for each live node near saturation, with 22 learners (1) | 126,000 | at least 101,000 | 138,000 |
| At 1.8 million checks/s: the busiest voter's link, and the checks' p99 | | 85%, 390 ms | 46%, 191 ms |
| The busiest voter's link under the fleet, with 20 learners (2) | 42% | 26% | 22% |
| Its core thread | 45 to 47% | 55% | 55% |
| The median restore | 22 to 24 ms | 27 ms | 27 ms |

1. `headline --scale 16 --warmup 5s --herd-duration 2s --herd-rate 0 --load-hosts 128`, with `--check-rate` 400,000, 1,800,000 and 2,400,000.
2. `headline --warmup 4s --herd-duration 2s`.

A learner adds a round trip to every request, 3 to 5 ms here, so it does not help a cell that has spare capacity.

| `instant-herd --scale 8 --warmup 4s --load-hosts 48`, three seeds | The last client is ready after |
| --- | --- |
| No learners | 4.15 to 4.41 s |
| 10 learners, which the clients know | 1.14 to 1.20 s |
| 10 learners, to which voters redirect them | 1.44 to 1.55 s |

Real processes ran on one shared, busy machine: `freshledger-bench herd --nodes 5 --shards 22 --records 200000 --clients 1200 --arrival-window 6s --working-set 85
--write-rate 5000 --check-rate 42000 --fleet-clients 2000`. A restore verified 3.8 to 3.9 signatures with no learners and with 20. A voter used 11.7 to 12.0 CPU seconds
without learners and 6.0 to 6.3 with them. Those are the runs that got enough CPU time. Four runs with learners and one without were starved, with p99s of 0.6 to 2.8 s, so these runs say nothing about latency.

### 320 nodes and ten times the fleet

`headline --scale 32 --warmup 4s --herd-duration 1s --clients 120000 --check-rate 2500000 --write-rate 300000 --herd-rate 4000 --working-set 256 --records 50000000 --load-hosts 160 --host-delay 0s`

| | Failed checks | Restore p50, p99 | Check p50, p99 | Elections under load | Busiest voter's link, core thread |
| --- | --- | --- | --- | --- | --- |
| 64 cells | 70% | all failed | | 33 | 72%, 16% |
| 5 cells with 59 learners each, equal shares | none | 460, 933 ms | 712, 2,549 ms | 10 | 75%, 49% |
| The same, voters spared | none | 122, 398 ms | 63, 1,168 ms | none | 69%, 64% |

The warmup is short, so these rows include the end of the fleet's handshakes, of which 64 cells need 13 times as many.
The busiest learner's link is 47% busy. **The next bottleneck is the three live voters of each cell**, whose link and single core thread carry 60,000 writes/s
and the rounds of 13 learners each. A relay could merge its zone's rounds, as a voter merges those of learners.

## Wrong guesses

- The benchmark asked voters for consistency proofs up to heads that only learners had sent to clients. A node refuses such sizes, so it now requests the heads first, as the client does.

## The figures that release 0.3.0 published
These are medians of three runs of `368ab8d` on separate machines, with the worst in parentheses.

| | No learners | With learners | Ratio | Target |
|---|---|---|---|---|
| Checks/s for each live core: 15 voters and 65 learners, of one core each | 13,500 | 16,500 | 1.23 (1.18) | 0.8 |
| Requests and signature checks of a restore there | 3.0, 11.5 | 3.0, 11.6 | | equal |
| An instant herd, s: one cell and 10 learners, of four cores each | 3.9 (4.0) | 1.0 (1.2) | 0.30 (0.31) | 0.5 |
| A voter's CPU with 20 learners, cores | 1.37 | 0.95 | 0.69 (0.72) | 1 |
| Its traffic, MB/s | 29 | 15 | 0.51 (0.56) | 1 |

Rounds take a large fixed share of a one-core voter, which favors learners in the first row. A learner adds a round trip
to each request.
