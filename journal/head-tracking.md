# Linking heads outside the lock

## Problem
A node links each head to the previous one on the connection. When a client verifies responses on
several cores, the previous head may not be accepted yet, so the proof's old root is unknown.

## Options
These were compared by reasoning, not measured.

| option | assessment |
| --- | --- |
| verify consistency under the tracker's lock | up to about 40 hashes for each shard while every caller waits |
| keep each connection's last heads | makes verification sequential, and adds state that can be out of date |
| **derive the old root from the proof** | the tracker only compares a size and a hash |

## Decision
The last. An RFC 6962 consistency proof determines the old root unless the old size is a power of
two. In that case the node puts the old root in front; see [audit.md](audit.md).

The derivation also gives evidence. A proof that fails shows nothing, since anyone can corrupt one.
A proof that is valid for the larger head but yields another old root shows that two signed heads of
different sizes have different histories.

A rollback cannot be proven to a third party: any two honest heads look the same as one. Offline
verification therefore reports it separately from a fork.
