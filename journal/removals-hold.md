# A removal holds in every cell, or its command fails

Independent models found three bugs of one kind.

| How it showed | Cause |
| --- | --- |
| The guide's `cluster replace --address` for a suspected key exited with 2 and removed nothing, if the cell had already healed. The host later became a voter again. | The options were compared with the cell's own successor before the removal was submitted. |
| A promoted empty spare was replaced, and another cell made the same key a voter. | `replace` gave the removal only to the seat's cell, although an empty spare is enrolled in all. `remove-spare` of a former voter had the same gap: it only warned of a skipped cell. |
| `remove-spare` succeeded, and the host then became a voter. | The cell had decided that before the removal, and signed it after. The command looked only at the links. |

## The rule

Each command had its own idea of when a removal is done. Now `replace`, the promotion of a learner and the three `remove-`
commands share `removals.rs`. `submit_removal` gives the removal to every cell with a quorum, before any other change.
`confirm_removal` succeeds only if each cell that has the host enrolled shows a roster with the removal, the host has no seat,
and no decision beyond the manifest's epoch names it.

**Why that suffices.** The ordering shard rejects a `Decide` whose successor is removed, and a roster is the state after a prefix of
that log. So a roster with the removal has every decision that can ever admit the host. Those up to the manifest's epoch show as a
seat, and the later ones are examined. The roster keeps 64 decisions, and its sender's chain is merged first. No rule of the state
machine or of the signatures changed, so this holds at format 5, and the model check of the chain needs no extension.

If a decision came first, the removal is still recorded, so no later identity of the host returns. `remove-spare` then fails and
names `cluster replace`, which waits for the seat and replaces it. Without that command, the cell gives the seat to a spare after 30 s,
if all five voters are active and the spread stays. That also finishes a `replace` that was killed after its removal.

## What was rejected

- **Members refuse to sign a decision with a removed successor.** Three signatures may already exist, since they are not durable, so
  no other decision could follow for that epoch. The cell would never heal again. Until a decision can be abandoned safely,
  such a host does get its seat for a while; only the false report of success is gone.
- **The state machine refuses `Remove` for a decided successor.** It needs format 6, and leaves the host's seven other identities valid.
- **Removing a seated voter before the command's checks.** A mistyped address would cost a healthy voter its later identities,
  and the removal would not end its seat. A refused replacement of a present voter therefore changes nothing.

## Cost

A replacement takes up to four more surveys, and one leaf in each other cell. That of a former empty spare exits with 3 while another
cell is down, after the successor is active. No format changed.

## Tests

`removed_nodes.rs` has the healed host, the two cells, and the cell's own replacement of a removed voter. `removals.rs` compares the
verdict with every log of four leaves, at all pairs of applied prefixes. An unsigned decision on real processes needs a zone's loss within
one round trip, so only the finder's script covers it.
