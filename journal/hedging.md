# Batching and hedging in the client

Hedges and probes are replaced: see [failover](failover.md).

All figures come from `experiments/client-load`: five local nodes, 400,000 grants, and 8 client threads on a shared 32-core VM with a load average of 77 to 105.
Latencies and rates therefore show the machine more than the design. Variants ran alternately.

## Hedging
A paused coordinator must cost milliseconds, and a hedge must not double the load of an overloaded cell. The client tells the two apart by silence: an overloaded node keeps answering.

- The delay is twice the smoothed latency, or the mean plus four deviations if that is larger, and at least 8 ms for reads.
- A client without a measurement waits at least 1 s, because its only request always looks like silence. In an instant herd of 3,000 clients whose last one took 6.1 s, there were 3,000 requests and no hedge.
- Leaving a silent node costs one token for all requests. A late read on a responsive node costs one each, and 20 answers earn one. It is hedged only once a later request overtakes it (`read-path.md`).
- A shard uses one node at a time. Spreading its requests would make replies cross, and each crossing costs a consistency proof or a retry.

5,000 checks/s beside 1,000 writes/s, while each node in turn stops for 2 s:

| variant | check p50, ms | p99, ms | maximum, ms |
| --- | --- | --- | --- |
| no hedging (minimum delays of 8 s) | 9.3, 2.3, 3.0 | 1,900, 1,900, 2,000 | 2,000, 2,000, 2,300 |
| first version (two earlier runs) | 27.6, 5.2 | 124, 37 | 923, 1,900 |
| **present** | 31.5, 13.9, 1.8 | 166, 65, 15 | 461, 173, 45 |

The first version hedged only to a node without a recent failure for the shard, and hedged late writes like late reads. While a leader was paused, its late writes marked one node after another as failed.
A read on the paused node then had no node to hedge to. We found this by reading the code after the 1.9 s maximum, not with a trace.
Now any node is better than a silent one, and a write leaves only a silent node.

We considered a ping to tell a pause from a queue. A node whose core thread is stalled would answer it, so it was not built.

## Batching without a timer
Tokio runs a task that was just woken before all others, so the driver tends to send each caller's job alone. One `yield_now` before it closes a batch lets runnable callers join.
1,000 concurrent single checks for 3 s:

| variant | checks for each request | client CPU for each check, us |
| --- | --- | --- |
| first version | 178, 121, 82 | 26.5, 25.6, 30.8 |
| **single reads stored inline, and no head attached to each result** | 89, 58, 103 | 17.0, 20.1, 20.8 |
| the same without the yield | 11, 17, 18 | 20.4, 23.6, 27.0 |
| the second row with mimalloc | 84, 108, 101 | 19.0, 19.1, 18.4 |

The second row used less CPU than the first, yet its rate was lower in all three runs (44,000 to 67,000/s against 65,000 to 100,000/s). With mimalloc it reached 76,000 to 84,000/s. We do not know whether that is the load on the machine.
In a profile of the first version, hashing, proofs and signatures were about 13% of the CPU; the kernel, mostly waking threads, and libc, mostly its allocator, took a quarter each.

## A node that is lost during a first request
When a zone failed during a herd, the clients with a request on it waited for the whole first delay; the slowest took 1,253 ms.

We first shortened that delay to 150 ms plus 12 times the handshakes. A mock test rejected it, rightly: a stalled cell and an overloaded one also complete their
handshakes quickly, and every client would then send its largest request twice. A busy node's kernel still completes a TCP connect, and a lost one's does not. So after
100 ms the client makes one more connect, and hedges early only if that fails. A paused process still costs the whole second.
