# One recovery: a restore of one cell from its surviving disks

[discarded-stores](discarded-stores.md) replaces the deletion of a store that is no proven prefix.

## Problem

A cell that had lost writes resumed with its old keys, so no node could tell a head of the discarded history from a new rollback. Fence records, resets,
lossy vouchers, second seals, deferred entries and repeated activations [each patched a part](lossy-recoveries.md). Whatever may lose a write must instead start a root-signed generation with new keys.

## Options

| Option | What it adds | Verdict |
| --- | --- | --- |
| [The reviewed design](design-recovery.md) | A link, a leaf, generation bits in the epoch, a field in each write, a confirmation and a witness in the trusted evaluator, and a second archive prefix | Not built. It needs format 5, and grows the trusted crates. |
| Download the surviving logs, and restore them as a backup | Least code | It replays and ships every leaf, 30 billion at full size. |
| New members run log recovery on the old disks | No survey | No preview, and Raft groups whose old voters never answer. |
| **Restore's generation, appended in place** | A survey and a start on each host | Chosen. |

`cluster restore` already had what was required: five replacements in one manifest, activations by the root key, and evidence that needs a current member. The
recovery shares that code, and adds no record, no message and no trusted line. It also works before `cluster upgrade`, where it appends the old reset leaf in place of `BeginIndex`.

## Decisions

| Question | Choice, and why |
| --- | --- |
| How do the leaves reach the disks? | As one Raft entry above every surveyed position. The command computes it, so all holders of a head append the same bytes. The others need a snapshot, and until then take the old members for their voters, so even vouchers let them found no cell. |
| Does a survey change the disk? | No. It applies the WAL in memory, because a checkpoint with uncommitted entries would make a restarted old node diverge. The start replays the WAL again. |
| What if a disk changes after its survey? | Its node refuses to start. Otherwise five stale surveys would discard five good stores. |
| How are logs compared in one round? | A survey has the roots at 64 multiples of each power of two. That is exact within 64 leaves of the end, and otherwise misses only a fork in the last 3% of a disk's lag. A store that is no proven prefix is discarded. |
| A new archive prefix? | No. Segments are [found by hash](segments-by-hash.md), and both tests with a lost archived segment pass. |
| Is a fence final without its record? | The design let old disks serve again until the next report. A file with the node's key keeps the stricter behavior: the node starts on no other disk. |
| A link that only lost hosts knew | If the chosen log holds its decision, the manifest includes it. Otherwise a client with that link refuses the manifest, as after a restore. |
| A move | The copy is canceled. A handover is completed, with all of its cells, because a running source may still serve the shard. |

## Results

- 1,500 simulator seeds from 2^36 passed: 9,000 recoveries, 4,500 of them after three lost disks, and 227 during a handover. The five broken variants `RecoveryFromCommitIndex`, `GenerationAtOtherHead`,
  `LostCredentialRevocation`, `IndexStaysComplete` and `EvidenceFromRetiredKeys` each fail within 20 seeds. The simulator shares the choice of heads and the entry with the command, but not the choice of seats or the files.
- The command was killed at 36 of its renames, including each one from its commit on. Each repetition recovered the cell.
- Five voters and a spare on addresses other than loopback recovered by the runbook's steps, with one destroyed host.
- Two cells of release 0.3.0 were restarted on this program, and one recovered without four marks of its filter. A client of 0.3.0 denied all four accounts, and its `audit` passed. The command refuses while another cell runs 0.3.0.
- A killed cell with 400,000 grants recovered from two disks in 7 s, backfill included, in one run of a debug build on a busy machine. No recovery ran at full size.
- **The aim of less code is missed.** Outside tests and the simulator, about 1,700 lines went and 2,100 came. The new ones run only on a stopped cell, and the deleted ones ran in consensus.

## Wrong guesses

- **Only committed prefixes can conflict.** A follower writes its commit index with the next entry, so a disk's last acknowledged revocation looked uncommitted, and a longer rolled-back history replaced it without
  a question. A test failed on that in one of two runs. Any differing leaf now needs `--from-nodes`.
- **A spare's disk is as current as the spare.** It has no entries in its WAL, so it holds only its last checkpoint. It takes a seat only if the members' disks are older still.
- **Start other disks fenced.** Fenced peers still run Raft, and could have overwritten the current disks.

## Not closed

[A lost move out of a deleted folder](unconfirmed-recovery.md) and [a base from the lost history](stored-writes.md) were closed later.

- Another cell may have pruned the reverse record of a membership whose removal was lost. Its index stays complete until the command's backfill begins.
