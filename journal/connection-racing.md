# Connection racing

The race remains, with other delays and without the overlapped handshake: see [failover](failover.md) and [the restored tests](restored-load-tests.md).

A restoring client must reach one node of each cell while a zone may drop every packet. A whole herd starts in one zone, so "the first node to answer" is the same two nodes for all of it.

## Options
The measured rows come from `crates/client/src/connector/tests.rs`: the real connector on a simulated network and virtual time, zones 2 ms apart, one client for each of the 120 orders of five nodes.
No run used a real network that drops packets.

| option | clients on each node | cost of a dead zone |
| --- | --- | --- |
| one random node, another after a timeout (reasoned) | even | the timeout, for 40% of connections |
| the first TCP connect wins (measured, with `SINGLE_CONNECT_WAIT` at zero) | 60, 60, 0, 0, 0 | none |
| race whole TLS handshakes (reasoned) | as above | none, but 3 to 5 handshakes for each connection |
| **random order; one TCP connect for each zone; the first live node in that order wins** (measured) | 24 each; 40, 40, 0, 0, 40 with a zone down | at most 1 ms, and no extra handshake |

The last option must decide how long to wait for a preferred node. A constant would fit only one distance between zones.
The second connect to complete is always from another zone, so the connector waits a quarter longer than that one took. The spread is even at both 2 ms and 15 ms.
The TLS handshake with the better of the first two overlaps that wait. With all zones up, up to one connection in three therefore abandons a handshake.
With more than 20 ms between zones, the client's own zone wins.

## Two zones instead of three
In an instant herd, the losing connects [took a large part of a node's network](instant-herd.md). One of two zones is always up, so the race now starts with two.
A winner within 1.5 ms may be in the client's own zone; only then does a third connect measure the round trip to the others. The simulated spread and times above are unchanged.

## Paused nodes and full backlogs
The kernel completes TCP connects for a stopped process, so only the handshake can reveal a pause. A second handshake starts in another zone after 5 ms plus twice the connect time: the slowest client then connects in 15 ms instead of 4.
An overloaded node looks the same, so an instant herd can cost two handshakes for each connection. A third starts only after 500 ms.

A full listen backlog drops the SYN, and Linux resends it after 1 s. The race restarts after 150 to 225 ms instead; the slowest client connected in 256 ms.

## A bug
The first version shared one timestamp between the delay of a further handshake and the backoff between passes. A failed handshake cleared it.
Against addresses that accept and then close, the connector looped without delay and never asked the seeds. The test of seeds found it.
