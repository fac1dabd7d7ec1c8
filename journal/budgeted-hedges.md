# Hedges and probes return, with a budget

## Problem

Reports by nodes had [replaced hedges](failover.md), but no node sees a fault between itself and one client. After a NAT dropped both connections, a call took 0.2 to 1.6 s,
against 0.03 s in `3582383`. [Three restored tests](weakened-tests.md#a-fourth-models-review) passed only with easier inputs than their originals.

## Design

[The manual](../docs/internals/architecture.md#load-control) has the rules. They differ from those that [collapsed](fleet-simulation.md#the-collapse-of-3582383):

| | `3582383` | Now |
| --- | --- | --- |
| A hedge costs | 20 answers, or nothing after 1 s | 100 answers |
| A request is late after | twice the mean latency | four times the recent maximum |
| Probes go to | all five nodes, from any client | the two connected nodes, from a client with 400 reads a minute |

Closing a silent connection after 8 ms would need no hedge, but each false alarm would cost a handshake. It was not built.

## Results

In a network namespace with five local nodes, a routing rule dropped all packets to the client's open connections. The machine had several runnable threads for each core.

| The next read of | In virtual time | On those processes |
| --- | --- | --- |
| an idle client | at most 20 ms | 28 to 44 ms, five trials |
| a client with 50 calls a second | at most 20 ms | 33 to 97 ms, five trials |

A client that is not idle and gets at most 10 answers a second from the cell, or has spent its budget, still waited up to 1.6 s, until [pings](remaining-load-faults.md#a-light-client-after-a-nat-drop). A write on a busy connection waits 0.2 s, as in `3582383`.

In `slow-node` and `slow-cell` with stops, also with a zone down and with a warm-up of 20 s, the simulated fleet's retries rose from 0 to at most 0.09%. With a zone down and 300 ms of delay they are at most 0.3%.

**Fewer and busier clients miss the limit of 5%** in that last case. With `--warmup 20s` and `--clients` 1500 and 750, retries are 5.9 and 5.7%, against 3.1 and 5.0% before.
No call fails. A budget of three hedges in place of two gave 10.1% with 750 clients.

## Failures

- **At first the budget did not decay, and that was a storm.** After `--warmup 60s`, every light client had saved up. With a zone down and 300 ms of delay, retries reached 16.9% and 357 calls failed.
  The tests' warm-up of 6 s had hidden it. With a decay of 10 answers a second, that run has 0.03% and no failure, and 0.8% with `--clients 3000`.
- A new client could hedge after one overtaking answer. At the start of a delay, that made up to 3% of the requests retries. Its first hedge needs 16 again.
- A busy client took 2.5 and 2.9 s after a drop. It had probably just probed its spare, which then owed no acknowledgement. A hedge now renews the spare's watch, which demands one.
- Hedging a retry left two copies of a request in a silent cell. Only a first attempt is hedged.

## The restored tests

| Test | Now |
| --- | --- |
| `running_client_finds_the_fastest_coordinator` | The original input: only probes are slow. It allows 6 s and not 60 s, no retry and under 1% of probes. A difference of 3 ms moves the client, and 1 ms does not. The old margin was 0.5 ms. |
| `late_read_leaves_a_responsive_node_only_when_a_later_request_overtakes_it` | The original's twelve reads of leaves and intervals of 3 ms. The first overtaking answer must move the read. |
| `first_request_leaves_a_node_that_only_this_client_cannot_reach` | It requires the answer within 110 ms, with a closed listener and with dropped packets. The original ran against nodes of its own release. A node of wire version 2 promises no early frame, and is left within 1.5 s. |
| `health_check_does_not_wait_for_the_timeout_of_idle_connections` | It has the 321 connections and the bounds of 48 and 63 again, beside the limit of 5 s. |

The easier versions of the first two remain under other names.

## Timers

Each wait of the engine now names one of eight timers in one table. A request on an open connection sets three. Probes need none, and all moves of late requests share one.
No duration was removed.
