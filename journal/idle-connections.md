# Idle connections kept a node out of its cell, or stopped it

Found by an independent model.

## How it showed

Beside 4,000 TCP connections that sent nothing to its peer port, a restarted node did not rejoin in 40 s. With a file limit of 1,024, about 900 such connections to its three ports made the WAL's next `open` fail, which stops the node.

## Cause

The peer port took one of 512 permits before the handshake, and accepted nothing without one, so peers waited in the backlog. Under a low file limit, the reserve for storage and peers shrank below what they use.

## Fix

- The peer port always accepts. At 128 unauthenticated connections it evicts one: first among those that have sent nothing, and from the address that has the most. A flood from one host thus cannot evict a peer on another.
- An authenticated node keeps at most four connections, so a retired one cannot take the others' either.
- At `connections_max`, the client port evicts the oldest connection that has sent nothing. It spares handshakes, which take seconds in a herd.
- The reserve no longer shrinks. It is 832 descriptors and 22 for each shard, and a node whose limit leaves fewer than 64 for clients refuses to start.

I first meant to keep 64 shards working at a limit of 1,024, by shrinking the ports' limits. But each shard caches up to 18 segment files, so an old ledger exceeds that limit without any connection. Refusing is the only true answer.

An evicted task could finish its step at the same moment on another thread, and the acceptor would then wait for a permit that nobody frees. So a connection closes its eviction channel first, and obeys a signal that had arrived.

A new tester, also an independent model, found that the client port evicted almost nothing. I had waited for `readable()`, and Tokio assumes that an accepted socket is readable. My test passed only because it opened all connections before their tasks ran.
Both ports now `peek` at the first byte, and the test waits until the node serves the silent connections.

## Tests

`crates/cli/tests/commands/idle_connections.rs`. Each fails on 0b3306c.

## Cost

A node with 64 shards needs a hard limit of 2,304 files; the kernel's default is 4,096. Each new connection has one more channel and one more system call.

## Left

Connections that send one byte and then wait can still fill the client port for 10 s at a time. Clients then use another node.
