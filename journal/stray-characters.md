# Narrowings whose id has stray characters

[stray-grants-and-folders](stray-grants-and-folders.md) extends this to grants, and replaces it for a document's trash or deletion.

## Problem

`delete-account 'user:3 '` printed the same as the command with the right id, exited with 0, and left `user:3` its access. Other
narrowings reported an unknown target, but also succeeded, so a caller that checks only the exit code or the HTTP status saw nothing.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Trim the id | Two ids become aliases, and a deletion of the wrong one is permanent. |
| Refuse every such id | An id that really has such a character could not be revoked by an unchanged caller. |
| Write, and then return an error | An error other than `OutcomeUnknown` promises that the write had no effect. |
| Refuse unless the ledger holds the id as given | It refuses the retry of a revocation that has succeeded, and the deletion of a document that was never shared. |
| **Refuse if the ledger holds the cleaned id and not the given one** | Chosen. An ordinary id costs no read. |

The ledger has no list of accounts, and the client keeps only the hash of a link's token. In both cases the cleaned id is assumed to exist.

The reverse mistake is not refused: if `'user:3 '` has the grant, revoking `user:3` reports `unknown_grant` and succeeds. Nor can the
client notice any other mistyped account.
