# Journal

One design decision in each file: the problem, the options with their numbers, and the wrong guesses.
Entries describe the code when they were written; [docs/](../docs) describes the present one.

## Protocol

- [cells](cells.md): which shards share a machine.
- [certification](certification.md): how a majority signs a nonce, with floors and batching.
- [group-checks](group-checks.md): an allow that rests on two shards.
- [duplicate-window](duplicate-window.md): remembering request ids and written keys in bounded memory.
- [raft-driver](raft-driver.md): the Raft library, and 64 groups on one thread.
- [single-election](single-election.md): why a failover under load took two elections.
- [slow-disk](slow-disk.md): flow control for a slow disk or a small cache, and the cost of a restart to its neighbors.
- [write-path](write-path.md): pacing Raft's frames and syncs.
- [recovery](recovery.md): rejoining with an old or empty disk.
- [membership](membership.md): replacing a member while retired nodes keep their keys.

## Trees and storage

- [state-tree](state-tree.md): a binary trie whose branches commit to their prefixes.
- [state-tree-tuning](state-tree-tuning.md): the CPU cost of its proofs and updates.
- [state-page-store](state-page-store.md): a file of fixed slots against embedded databases.
- [apply-cost](apply-cost.md): the cost of applying writes, and of checkpoints.
- [wal](wal.md): one frame for each fsync.
- [log-segments](log-segments.md): which hashes to store, and the disk budget.
- [restart-time](restart-time.md): bounding the replay after a restart.
- [node-memory](node-memory.md): the memory beyond the cache, and the default cache size.
- [rebuild](rebuild.md): copying a verified replica from peers.
- [backfill](backfill.md): when a rebuilt replica's disk stops counting as bad.

## Client

- [client-transport](client-transport.md): Borsh frames against gRPC.
- [tls](tls.md): the cost of 36,000 handshakes.
- [connection-racing](connection-racing.md): reaching a node while a zone drops packets.
- [hedging](hedging.md): batching calls and repeating late requests.
- [coordinator-handover](coordinator-handover.md): moving to a faster node without repeating requests.
- [instant-herd](instant-herd.md): pacing restores, and the packets that a herd wasted.
- [restore-capacity](restore-capacity.md): sizing the restore window, so that a herd on a slow network causes no election.
- [overload](overload.md): keeping the goodput of batches and writes at five times the capacity.
- [bulk-pacing](bulk-pacing.md): the latency of checks beside a reconciliation in one client.
- [write-contention](write-contention.md): backoff for grants to a contended key.
- [head-tracking](head-tracking.md): linking heads outside the lock.
- [signature-verification](signature-verification.md): the choice of Ed25519 library.
- [read-path](read-path.md): the requests, bytes and CPU time of a restore.
- [round-cost](round-cost.md): fewer and cheaper rounds under load, and the distance to the goals beside etcd.
- [check-cost](check-cost.md): prefetching, and overlapping the stages of a batch of checks.

## Commands

- [agent](agent.md): the HTTP interface, and its cost against the library.
- [import](import.md): never restoring a revoked grant, in bounded memory.
- [audit](audit.md): complete results, and locating a tampered leaf.
- [process-identity](process-identity.md): finding a node's process, and vouching for it.

## Verification and measurement

- [simulator](simulator.md): deterministic simulation, and the defects that it found.
- [fault-test](fault-test.md): an independent check on real processes.
- [independent-verifier](independent-verifier.md): a second verifier as a test of the format pages.
- [safety-review](safety-review.md): the defects that a reading of the code found, and their fixes.
- [checkpoint-wait](checkpoint-wait.md): a test that restarted a node before its checkpoint had committed.
- [machine-limits](machine-limits.md): how much of the latency on real machines is their own.
- [loopback-tail](loopback-tail.md): a load process shared its CPU with the disk's interrupts.
- [benchmark-method](benchmark-method.md): avoiding bias in the load generator.
