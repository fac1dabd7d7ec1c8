# The agent's memory, descriptors and credential

[check-memory-and-time.md](check-memory-and-time.md) replaces the limiter of checks.

## Problem

The agent limited the bytes of bodies, and nothing that it built from them. Peak resident memory, from `test_agent_bounds.py`:

| Load | dddd2cd, MiB | Now, MiB |
| --- | --- | --- |
| four 16 MiB bodies for `/v1/write`, of `0` or of `{"":0}` | 1,163; 2,441 | 210; 432 |
| the same as a cursor | 1,688; 6,242 | 121; 126 |
| four of one-letter ids for `/v1/reconcile` | 631 | 232 |
| 48 batches of 256 checks, on a document with 256 groups | 1,262 | 718 |

The last row grew with the number of batches. Responses that nobody read were not counted at all. With a low hard limit on open files, callers
took the descriptors that the client needs for its connections and its head file.

## Choices

**Bodies.** Serde buffers a tagged enum or a flattened structure as a tree, at 32 to over 600 bytes for each value. Limits on single fields
would miss the next such type. So the agent counts commas and opening brackets before it parses, and parses one large body at a time.
Charging that count to the byte budget was rejected: a body that is merely invalid would get 503 instead of 400.

**Checks.** Only a check's first step tells whether it needs 2 reads or 258, so a batch reserves the worst case of one round. It waits, and
is not refused, because a refusal would fail ordinary batches that take a few milliseconds. The cost is that 8 large batches that wait for
an unreachable cell delay other batches. Single checks do not wait. Counting actual reads in the client would avoid that cost, and was not built.

**The credential.** A timer that probes would add a request from every idle agent of a fleet. So only a readiness poll probes, and only if no
answer has arrived for 1 s. The library rereads its credential file each second, which needs no signal and also works for a mounted secret.
It closes its connections for a new credential. Otherwise both of a cell's connections would still present the old one when that is
revoked, and a call fails at its second refusal.
