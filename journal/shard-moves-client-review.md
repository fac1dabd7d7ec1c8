# Review of shard moves: clients and backups

A model that wrote none of the code continued [the partial review](shard-moves-review.md). It found no wrong answer, and two other faults.

## Faults

| Fault | Fix | Test |
| --- | --- | --- |
| `cluster restore` without `--yes` must change nothing. While a cell was copying, it stopped that cell's local nodes and deleted their keys, so the move could only be canceled. | Planning the new members changes no file. Only the confirmed restore discards the cell. | `unconfirmed_restore_leaves_a_copying_cell_unchanged` |
| A fork between heads from before and after a move was described as a probable restore, with the advice to rename the head file. The client still failed closed and reported the evidence. | The advice requires that the earlier members are retired. | `fork_suggests_a_restore_only_if_the_earlier_members_are_retired` |

## Arguments from reading

| Subject | Why the promises hold |
| --- | --- |
| Greetings (R4) | The signature covers the epoch and the shard mask, and both lists of sizes must match the mask's length. A cell's mask only shrinks. A request that began earlier keeps its sizes, which remain true because the log continues. |
| A manifest that changes during a check or restore (P2, P3, R4) | Known sizes and start leaves belong to a shard, not to a cell. Each response is verified under its request's manifest, and an answer of a superseded epoch is repeated with a new nonce. A follow-up is verified against its own head. |
| Retries and reissues (R6, R7) | A job moves to the new cell with the same write. A reissue needs a proof from the log, as without a move. |
| Send times (R7) | A node redirects every certified request with an older manifest, also for the shards that stay. So a client cannot keep sampling the source's clock for a moved shard, and no sample yields an expiry more than 8,192 ms later. |
| Heads, cursors and saved proofs | Rust and Python verify each certificate under the manifest that is saved with it. A recording starts again when the manifest changes. |
| The filter, notices and revoked credentials | They are shard state, and the client writes them by shard. A node checks the credential in the state that it proves. |

One run on real processes deleted and suspended four accounts, revoked a credential and extended a backup four times while
`cluster add-cell` ran. The sampled checks were right after the move, after a rehearsal and after a restore. The credential
stayed revoked, and the audit passed. The run did not control in which phase each operation fell.

## Commits and tests

`f4c7246`, `3925286` and `c620483` are correct as read. `128a82b` keeps both counts exact, and `d0c460a` only waits for a precondition.

The move's commits weakened no earlier test. Most of their edits adapt constructors, or apply a rule to each cell. `3f3ee28` changes two
of the move's own assertions: one now checks the activation instead of a call's result, and the variant `ServeBeforeActivation`
is now expected to violate `AtomicAllow` instead of `Fencing`.

`c43eaf8` had removed the resumed account from `older_clients.py` for both released clients. The script
checks it again: `dddd2cd` is allowed, and `3582383` is told to upgrade, [as designed](suspension-notices.md).

## Open findings

- The command rewrites the manifest files under `clients/`. A released program that opens such a file reports that it is corrupt,
  instead of advising an upgrade.
- From reading only: a write to a staying shard that is admitted before the handover, but ordered long after it, gives a sample that
  can outlive the third manifest's delay. R7 then rests on its assumed clock error between the two cells, without a comparison.
