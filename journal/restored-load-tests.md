# Weakened load tests, and what they hid

## Problem

Commits `d5499fa` and `9a66141` relaxed three limits of the fleet simulator. The rewrite of load control gave the connector's tests easier inputs,
and deleted three tests of fairness. With the old limits back, three fleet tests, three connector tests and all three fairness tests failed.
All figures are simulated, and those of the fleet are at scale 64.

## The fleet

| What was weakened | Result with the old limit | Cause | Fix |
| --- | --- | --- | --- |
| `retry_percent < 5`, removed from three tests | 6.19% | A spare opened with the first call after 1 to 5 s. A client without one sent its next request to the failed zone, long after the nodes had reported it | The first call after 1 s opens the spare, unless the first connection took over 0.1 s |
| Leadership transfers were exempt from the rule on elections | 4 late elections in `random`, seed 2 | After a restart, refused clients began their backoff at zero. Their handshakes and requests filled the links, so the first election came after 2.7 s, and shards were transferred afterwards | The backoff begins at the duration of the outage |
| The minimum of 200 calls was halved | 193 in `small-packets` | The arrivals at a third of the load, which do not depend on the system | The minimum is 200 again, and that test has a fifth more load |

| Seeds 1 to 4 | Retries before | After | Check p99 before, ms | After |
| --- | --- | --- | --- | --- |
| `zone-ahead-of-herd` | 5.1 to 7.3% | 1.7 to 3.0% | 294 to 361 | 139 to 209 |
| `zone-before-herd` | 3.5 to 4.8% | 1.0 to 2.1% | 246 to 308 | 86 to 203 |
| `zone-during-herd` | 2.9 to 3.8% | 1.1 to 1.6% | 197 to 258 | 94 to 177 |

In that restart, all leaders are now elected after 0.4 s, and 117 calls fail in place of 752. The price is that a client whose first node refuses after an outage waits up to 1 s.

A wrong guess was that calls on shards without a refusal bypass the backoff. Holding all shards of a refusing cell left the first election at 2.3 s, so we dropped it.

## The connector

The tests again run one client for each of the 120 orders of five nodes, and compare exact counts.

| Input | Clients on each node before | Fix |
| --- | --- | --- |
| Zones over 3 ms apart | 46, 46, 8, 8, 12 at 4 ms | If the preferred connect is 1.5 ms late, a third one measures the round trip. 24 each, up to 15 ms |
| Every SYN is dropped for 100 ms | 26, 26, 26, 26, 16 | The second race repeats the preferred connect. The other attempt stays, so a slow link still completes one |
| A dead zone, at 2 ms | even, but 5 ms for the slowest client | It waits a quarter of a round trip for the preferred node, in place of 3 ms in all: 4.5 ms |

The connector of `3582383` took 4 ms in the last case, by starting a handshake during the wait. That abandons up to one handshake in three when all zones are up, so we left it out.
Both versions of the test compare whole milliseconds.

## Fairness

Only credits shared a class among connections, and a client can ignore them. A restore larger than the window stopped all others. And a request with a long timeout
reached the head of the queue only as it expired, because requests with short ones kept overtaking it.

| Order within a class | Median restore of `instant-herd`, seeds 1 to 3 |
| --- | --- |
| Earliest deadline, with the client's fixes above | 3.7 to 3.8 s |
| The same, with a restore counted as at most half of the window | 3.6 to 3.8 s |
| That, and every second admission for the oldest request | 4.1 to 5.0 s |
| That, within intervals of virtual time. A second step then waits for all of an earlier interval | 6.2 to 6.8 s, and `small-packets` fails |
| **Virtual time decides only when a request becomes eligible; every eighth admission is for the oldest** | 3.5 to 3.8 s |

Deriving the eligible time from the backlog alone gave shares that differed by 9%. Each connection now keeps its virtual finish time.

The old restore window was shared among IP addresses, and kept parts free for them. The queue shares among connections, and is work-conserving: one connection may fill an idle window, and yields as its requests complete.
A host with many connections gets a share for each.

## Dropped and slow connections

After a NAT dropped both connections, a call waited for two silence timeouts. Closing a connection after 0.1 s of silence would repeat every slow request.
So a node now acknowledges the first request of a spare, or of a connection that was idle for 4 s, and only a missing acknowledgement closes it that early.
The call then takes 0.2 s on an idle client and at most 1.6 s on a busy one, against 3.3 to 4 s on real processes before. The hedges of `3582383` took 0.03 s, but [collapse with a fleet](failover.md).

The silence timeout also counted only whole frames, so a response that needed over 8 s never arrived. Any received part of a frame now restarts it.
