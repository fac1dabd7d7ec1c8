# Adding a cell on real processes

## Problem

The [handover protocol](../docs/internals/shard-moves.md) runs in the deterministic node. Everything around it assumed a fixed assignment:
the client refused a manifest with other cells, the server's background threads borrowed a `Vec<Shard>` for the life of
the process, and `cluster restore` counted epochs by one.

## Decisions

| Question | Chosen | Alternative, reasoned about and not built |
| --- | --- | --- |
| Routing in the client | A cell returns any job for a shard that it no longer has, and the engine queues it on the new cell in the same flush. | A new engine for each manifest would close every connection, also for the shards that stay. |
| Freeing a shard | One `RwLock<Option<Arc<Shard>>>` for each shard. A thread deletes the files once it holds the last reference. It adds a read lock and two reference counts to each shard's proof; that cost was not measured. | Deleting at the next start needs a rolling restart of the cell that was short of space. |
| When to delete | After the third manifest is durable in the node's file, which decides what a start opens. | At the activation, the new cell may still lack archived segments. |
| Old segments | All five new nodes copy them before the handover. A shared archive counts as a copy, and nothing is deleted from a configured one. | Copying afterward shortens the first step, but the move could no longer be canceled when it fails. |
| Finishing | Three active new nodes suffice if the others do not answer. | Requiring four deadlocks after a lost zone, because no member can be replaced during a move. |
| A canceled cell's ids | The list of learners raises `last_node_id` past them. | Reuse would make their TLS certificates valid for later nodes. |
| Older clients | A refusal that says to upgrade replaces `ManifestOutdated`. | None: they accept no other assignment. |

The replication check gives up on a segment that no member holds. In a new cell that is true of every old segment, so
the rule is off while the shard has a source cell.

## Measurements

```sh
cargo build --bin freshledger --example move_pause
target/debug/examples/move_pause target/debug/freshledger
```

This is an optimized debug build on loopback, at high priority on 20 cores of a machine with a load average above 100.
One client makes 256 concurrent streams of grants and checks on 64 nearly empty shards, about 10,000 to 15,000 calls/s.
No call failed, and every answer was checked. The table has the longest call of each step in ms, in three runs.

| Step | 5 to 10 nodes | 10 to 15 nodes |
| --- | --- | --- |
| no move | 35, 35, 30 | 30, 53, 20 |
| start and copy | 148, 65, 51 | 136, 254, 38 |
| handover | 89, 92, 76 | 77, 63, 30 |
| deletion | 28, 35, 16 | 38, 22, 12 |

The longest call was not in a handover. In that step five processes create their files on the disk of the running ones,
which is the likely cause and was not isolated.

One run in a network namespace grew a cluster with 620,000 grants and an archive in SeaweedFS from 5 to 15 nodes, by the
steps for real hosts. The new node that was inspected fetched no archived segment, the audit passed, and both released
clients printed the advice to upgrade. Of 24 variants of the topology file, 18 gave the same cell, and 6 that are not
valid TOML or lack a value were refused with the cause.

## On separate machines

Five nodes of four cores grew to 10 and then to 15, by the steps for real hosts. Two of the five were partitioned throughout, and the new cells used three live zones.
Five machines ran `herd --clients 3000 --arrival-window 60s --records 5000000 --fleet-clients 3000 --write-rate 4000 --check-rate 33000 --warmup 5s`.
Every restoring client began with the manifest of five nodes. No call failed, and none had a wrong answer.

The first three runs, of `4af043f`, showed that **the copy costs more than the handover.** Five new nodes pulled from three members, each of which had lost over a core to steal.
Checks then waited up to 9.1, 1.9 and 4.2 s. The only limit was each receiver's 128 MiB/s.

| Option | Decision |
| --- | --- |
| A fixed, lower rate at the source | Not built. It prolongs every copy, and with it the pinned versions and their memory. |
| The new cell copies once and relays | Not built. It would remove four fifths of the sources' work. |
| **A source sends learners and new cells 8 MiB/s in all while requests wait in its queue** | Kept. The warm-up and the scrubs use the same signal. A member's rebuild is exempt. |

These runs alternated, on other VMs. Each includes both moves. They precede the delay of 8.7 s before a move's last step.

| Milliseconds | Without the limit | With it |
| --- | --- | --- |
| The longest call | 299, 461, 5,112 | 471, 459, 631 |
| Check p99 | 102, 94, 1,892 | 82, 81, 164 |
| The longest time without a completed check on a shard | 79, 98, 123 | 78, 147, 101 |
| The same for writes, of which a shard gets about 60 a second | 236, 366, 288 | 236, 322, 243 |
| Seconds for the two moves | 18.8, 17.2, 22.6 | 21.2, 20.3, 23.8 |
| The highest steal of an old node, in cores | 0.8, 1.5, 1.6 | 0.6, 0.7, 0.9 |

The runs with the limit had less steal, so they do not prove its gain. The pause is below the required 1 s in all of them. The goal of 200 ms holds for checks, and is not shown for writes.

## Failures

- Two source nodes panicked at the third manifest in the first run on real processes. Two paths could name a dropped
  replica: the frame that carried the manifest, and a WAL sync that was in progress. Both were fixed.
- A check showed `editor` after a revocation. The test had picked a document that its own load grants to anyone.

## Mutations

Each of these fails a test: deleting from a configured archive; deleting at the handover; signing the third manifest
without waiting; canceling after a signed handover; keeping a deleted shard's watermark; reusing a canceled cell's ids;
sending the manifest to an older client; leaving queued jobs on the old cell; handing over
before the old segments are copied; counting such a segment as lost.
