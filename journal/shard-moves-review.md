# Review of shard moves

Two models that wrote none of the code reviewed the nodes' part in [the move](shard-moves.md) and
[its command](add-cell.md) against P1 to P5 and R1 to R7. They found no wrong answer and no loss of data within the fault
model, apart from the known gap in R7 below. Clients, the account filter, credentials and backups are outside this review.

## Changes

| Known gap | Change | Alternative, not built |
| --- | --- | --- |
| The third manifest ends the comparison with the source's clocks, while expiries from the source's time are valid (R7). | The command signs it 8.7 s after the new cell is active: a write's lifetime and twice the clock error. Each move takes that much longer. | A refusal by the new nodes would leave a signed manifest that any source accepts. |
| The command's output did not mention that older clients are refused. | It warns before the first step. | A prompt would break scripts. A cancellation restores the old encoding. |
| Without `--topology`, repeating a command that was killed after its last step adds another cell. | `--cells COUNT` makes it idempotent. The default is unchanged. | A marker file has the same gap after its deletion. |
| Only the first step checked for fences. After a fence during the copy, the command signed the irreversible handover. If the fenced shard was moving, the move could never end. | It checks again before it signs the handover, so the move can still be canceled. | A refusal by the nodes would come after the signature. |
| A resumed command installed a signed third manifest without checking the copies again. The nodes' own check omits log segments. | The check precedes every installation. | The core does not know the segments. |

The tests of the last two rows failed before the changes. The test of the delay checks only its lower bound. No test
reproduces the violation of R7 itself.

## Three copies suffice

The command ignores up to two new members that do not answer. The others must be active and lack no segment.

- The activation is committed, so three disks hold it and every earlier entry, in a WAL or a checkpoint. Every
  acknowledged write has the same guarantee.
- Three members hold each segment, locally or in their archive, which is the invariant of `replication_check`. A source's
  copy never counts.

Two lost disks leave one copy, and log recovery waits for it. A script completes a move with three members, restarts all
five, and wipes or rolls back each pair of the three. The cell answers nothing until the third is reachable, and then has
the revocation. The script fails if log recovery accepts four of five reports. The simulator has no segments, so that half
rests on reading. Requiring all five would let one dead member block the move, and thereby its own replacement.

## Verdicts

| Subject | Verdict | Evidence |
| --- | --- | --- |
| The model | Each of its ten rules has a counterpart in the code, which also stops signing earlier. It omits snapshots, segments, cancellation and fences that arise during a move. Its source replicas outlive the deletion. | Reading |
| The seal and log recovery | A member ignores the frames of a peer with the handover until it adopts that manifest, so its WAL has the manifest no later than the seal. Every recovery quorum includes such a peer. Nothing after the seal is applied or sent to the new cell. | Reading, and the existing script with two old disks |
| Deletion | It follows the durable manifest file, waits for the shard's last user, and is repeated at each start. A configured archive is kept. | Reading, and the existing command tests |
| WAL truncation | Base records repeat the entries after the seal, and replay accepts them. | A new script: under 20 records after 100 writes, and 174 to 180 without the repetition |
| A node directory that is copied twice | The second copy is an old disk, and two are tolerated. | The script of the previous section |
| The source's learners | They drop the shards with the handover. One that misses it obtains no certificate. | A new script, not run against a broken variant |
| Evidence | The signed head's epoch selects the cell whose keys count. A source's head is a prefix of the new cell's log, and the comparison follows a ReadIndex, so it cannot fence a correct cell. | Reading, and the existing script |

## Open findings, from reading only

- The lock and `manifest.next` keep a cancellation from racing the handover only within one cluster directory. Two
  copies of it can sign both with one version, if the canceling one reaches no node that has the handover.
- After the handover, a new member refuses the third manifest unless three members of each source answer. The loss of a
  source cell thus blocks replacements in all cells, as does a shard that is fenced between the check and its activation.
- A fence does not move with its shard. If a source fences it after three statements, the new cell serves until a client
  reports the evidence there.
- The cluster directory keeps the formatted `data` of remote nodes. Copying all five again between the handover and the
  completion restarts the shards at their seals. That is five old disks, and only a client's evidence detects it.
