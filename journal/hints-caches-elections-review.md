# A review of hints, caches and elections

A model that wrote none of it read the product's changes from `368ab8d` to `5e385e0`, except the moves of shards, against P1 to P5 and R1 to R7.
[Another entry](weakened-tests.md) covers the tests. It ran no released program, so its verdicts on compatibility come from reading.

## Faults

A test reproduced the first two before their fixes.

| Fault | Fix |
| --- | --- |
| A suspension sent its [notices](suspension-notices.md) while it read the filter's stage. A shard of format 2 could ignore its notice, and be upgraded before that read ended. The stage then seemed to prove that all shards had the notice. | The client reads the stage first. Without a filter, that adds a step to a suspension. Reading each notice's leaf instead would add one with a filter too. |
| A [bulk prover](background-proofs.md) that met a cold page started a disk reader, which inherited its niceness of 19. That thread later served checks and restores. Only a privileged node can lower the value again, so runs as root hid it. | The continuation runs on the runtime. A test on real nodes now covers a cold bulk read. |
| A test of the audit failed, because a suspension has one more leaf. | Its counts follow. |

## Read without a finding

| Change | Why it holds |
| --- | --- |
| Groups read with ancestors | A hinted read counts only if the proven records require it, and R4's rules then treat it like any other. Both tables of hints are bounded. |
| The cache of the account filter | A bucket counts only under the hash that the document's own proof gives the filter's subtree, which also holds the stage. Any other hash repeats the step. |
| A rehearsed restore | It signs only under a new root key, in a new directory. |
| A backup beside a fenced shard | The file keeps each head with its own manifest, and every fresh head is still linked to the previous one. |
| One traversal of a state page | It copies only subtrees without a stale item, whose hashes the earlier code reused too. The encoding is unchanged. |
| Truncated digests of removals | A match is confirmed with the whole key. The window's snapshot changed, but no release stores one. |
| Replacing a delayed leader, and longer elections | They only drop messages or change timers, each for a bounded time. No release sends the changed report of delays. |
| Pings, and compact proofs of follow-ups | Only a node that reports speeds gets a ping, and only a current client gets the new frame. |

## Left

- A client of format 1 trusts its node for the absence of a notice, and still has its race with a deletion.
- A bulk prover takes locks that client threads need, at the lowest priority. On a saturated host it may hold one while it waits for a CPU. This was not measured.
- `cluster restore --yes` in a copy of the directory still signs a manifest that real clients accept.
