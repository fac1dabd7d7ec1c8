# Checks beside a reconciliation in one client

The client's pacing is replaced by a credit for the bulk class: see [load-control](load-control.md).

## Problem

Beside a loop of 200,000-document reconciliations, the agent's check p99 rose from 5 ms to between 14 and 19 ms. The example
`check_latency` of the audit crate shows a larger effect, because it starts a check every 4 ms whether or not the last has returned.

With the reconciliation in a separate client, the median check took 1.2 to 1.5 ms, as it does alone. So the queue is inside the
connection. A reconciliation sent 32 requests of 1,024 reads at once, and a check waited for all of their responses.

## Options

For 100 ms after an interactive request, the client allows a number of unanswered bulk read requests. A further one waits for an answer,
or for a spacing for each read of the previous request. Ranges are over alternating runs of 3 s, on 32 shared cores with a load average
near 190, so the p99 is noisy.

| Unanswered requests, spacing | Runs | Check p50, ms | p99, ms | Thousand documents/s |
| --- | --- | --- | --- | --- |
| no reconciliation | 6 | 1.1 to 1.7 | 2 to 7 | |
| unpaced | 6 | 25 to 48 | 136 to 307 | 225 to 442 |
| 4, 8 µs | 3 | 16 to 25 | 44 to 86 | 169 to 246 |
| 2, 4 µs | 3 | 12 to 18 | 29 to 73 | 170 to 220 |
| 2, 8 µs | 6 | 6 to 16 | 11 to 52 | 151 to 419 |
| 2, 16 µs | 3 | 5 to 9 | 10 to 24 | 242 to 446 |
| **1, 8 µs** | 6 | 3 to 9 | 8 to 24 | 147 to 337 |
| 1, 16 µs | 3 | 4 to 6 | 10 to 28 | 186 to 327 |

A paced reconciliation is about a quarter slower. One without concurrent checks is not paced. 8 µs is preferred to 16 µs because the
spacing bounds the paced rate over a long round trip, to 125,000 reads/s.

A check still waits for up to one bulk response. A second connection would remove that, but heads on two connections cross, and each
crossing costs a consistency proof or a repeated request. It was not built.
