# Review of shard moves

A model that wrote none of the code reviewed [the move](shard-moves.md) and [its command](add-cell.md). **The review is
partial.** It read the manifest's phases, `consensus/moves`, the adoption of manifests, the clocks, the command's steps and
the simulator's scripts. It found no new violation of a promise there.

## Changes

| Known gap | Change | Alternative, not built |
| --- | --- | --- |
| The third manifest ends the comparison with the source's clocks, while expiries from the source's time are valid (R7). | The command signs it 8.7 s after the new cell is active: a write's lifetime and twice the clock error. Each move takes that much longer. | A refusal by the new nodes would leave a signed manifest that any source accepts. |
| The command's output did not mention that older clients are refused. | It warns before the first step. | A prompt would break scripts. A cancellation restores the old encoding. |
| Without `--topology`, repeating a command that was killed after its last step adds another cell. | `--cells COUNT` makes it idempotent. The default is unchanged. | A marker file has the same gap after its deletion. |

The test of the delay checks only its lower bound. No test reproduces the violation of R7 itself.

## Open findings, from reading only

- The lock and `manifest.next` keep a cancellation from racing the handover only within one cluster directory. Two
  copies of it can sign both with one version, if the canceling one reaches no node that has the handover.
- After the handover, a new member refuses the third manifest unless three members of each source answer. The loss of a
  source cell thus blocks replacements in all cells, as does a shard that is fenced before its activation.
- The command ignores up to two new members that do not answer when it completes a move. All five had copied the shards
  before the handover, but only three are known to hold them when the sources delete theirs.

## Not reviewed

The model against the code; the replica's handling of the seal and its log recovery; the server's deletion of shards and
segments; the WAL's truncation during a move; a node directory that is copied twice; former learners; the client's greetings
and cached sizes; the account filter and credential revocation during a move; the verification of fencing evidence; and a
backup during a move.
