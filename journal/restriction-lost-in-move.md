# A move ended a restriction, and format 6

Found by an independent model, in plain use. After `set-parent salaries finance --no-inherit`, a plain `set-parent salaries company` gave the document to everybody in `company`. The example server's private
document was exposed in its first folder, because a document without a parent could not be restricted.

## Cause
The restriction was a property of the link, so each move replaced it. The manual said so in bold, which protected nobody.

## Fix
A move keeps the restriction unless its caller states one: `--no-inherit` or `--inherit`, `no_inherit` as `true` or `false`, or `WriteRequest::lift_restriction`.

The client already read the document's header before each attempt, and took its base from that read. It now also takes the restriction from it. A restriction writes the parent's key, so one that overtakes the attempt makes it stale,
and the reissue keeps it. A write with its caller's own identity is still sent byte for byte. The parent in a cycle that a restore gives an uncertain document keeps the restriction too.

| Option | Why not |
| --- | --- |
| The state machine keeps the flag from format 6 on | It would protect nobody before `cluster upgrade`. A leaf would also no longer state the result, which `history`, backups and three checkers rely on. |
| A reserved parent or a reserved block as the marker, without a new format | It would show in listings, and anybody could delete or unblock it. |
| Refuse a plain move of a restricted document | Every application would have to read before it moves, as the example did. |

## Format 6
It adds one change, `ClearRestrictedParent`. The header already had a flag for it. `cluster upgrade` activates it as a third step, once every node, spare and gateway supports it. Before that, a restriction survives
`set-parent`, and the client refuses a `clear-parent` that would have to keep one.

- **The activation bypasses gateways.** A voter refuses it from a gateway, because it must check the credential itself. Earlier activations had no gateways yet, so this never mattered.
- **The wire version stays.** My first plan was to refuse clients of 0.4.0, as format 5 refused those of 0.3.0. But they decode the header correctly, so none allows too much.

A cluster of 0.4.0 with two cells, a spare and a gateway refused the upgrade, was restarted, and then took it. A client of 0.4.0 still checked, wrote and listed. Its `history` and `changes` failed at the new change, and its `audit` called the leaves of version 6 invalid.

## Cost
The format, and those three commands of older clients. A move with `--override-deletion` reads its document first. One that leaves a restricted document without a parent reads the shard's version, in two more round trips.

The example restricts a document without a parent unconditionally, because an `if_version` would fail on a busy document. So it can undo a concurrent move, which exposes nothing.

## Tests
`restrictions.rs` in the client's engine tests compares random moves under each deletion policy with a model, races a move against a restriction, and upgrades from format 5. All four tests fail with the fix reverted.
The CLI, the agent, the example and the independent verifier have one test each, and each released fixture gets a restricted document without a parent after its upgrade.
