# A review of the new records and five other changes

A model that wrote none of this code read it and tried to construct failures. It found no wrong allow and no data loss. It found four defects in the deferral of revocations.

## Parents, expiries and suspensions (`34a53a6`)

| Attempt | Why it fails |
| --- | --- |
| A document or an ancestor leaves a folder, which is then shared. | The grant's start makes the older link's read early. Clearing a parent writes the untrash record, and at 257 grants the version replaces that. |
| A user joins a group after its grant has expired, during a check. | The grant's read and any `Time` become early, so a later clock reading decides. |
| A coordinator removes, mixes or replays times. | Each time is signed with the nonce under its own domain. A certificate counts as timed only if all its used signatures are. |
| A signer is paused after it reads its clock. | The core reads the clock after it has dequeued a batch, so after the nonce and the applied head. |
| A saved check claims version 1 or 2 to hide a parent or an expiry. | Both verifiers reject a version that does not match the records. |
| An account is suspended and resumed before the filter's activation, and later suspended without a permit. | The copy marks every account with a version. Resuming an account that was never suspended gives it none. |
| A late move or resumption follows a narrowing or `revoke-all`. | Each widens through its own key. The last listing follows the second fence, and reports a parent that preceded it. |
| Replicas of two releases apply one entry. | Below version 3, the new one skips the commands that the old one cannot decode. |

On two cells, writers ran cycles of moves, trashes, suspensions and expiries in which no state allows. None of 11,364 concurrent checks allowed.
`experiments/older_clients.py` passed with both released programs.

These limits remain:

- A lying coordinator can choose the two slowest clocks of its cell and state any time itself. If the client's clock is behind too, an expired grant then allows. None of the four clocks is right in that case.
- `3582383` reads an account once, beside the document. So it can allow by a grant that held only while the account was suspended, if the suspension begins or ends during its check.
  This follows from its rules and was not reproduced. The manual now says so.
- `check_with_proof` compares an expiry with the client's clock only at the call's start, and logs no warning about a clock offset.

## Deferred revocations (`af81fd1`)

No outcome depends on a deferral. Each defect has a test that failed before its fix.

| Defect | Fix |
| --- | --- |
| A due revocation was released only at a tick, or with another command of its shard. If other shards' appends made the pacer refuse at each tick, nothing retried when it admitted appends again. | The flush releases them, as it does queued commands. |
| An object that was narrowed every few seconds kept its last 256 writes for ever: by calculation, up to 50 MB for each shard. | A write is forgotten after 4 s. |
| Repeated stale attempts kept the timeout of 1.75 s after a quorum delay had ended. | The current timeout applies. |
| A trash or a deletion was deferred if its write also held a grant. | It is exempt. |

A writer can still make every revocation of one object wait for the whole bound, but each only once under one leader. `revoke-all` can wait four times, or more with several pages.

## The other changes

| Change | Verdict |
| --- | --- |
| The page heap (`d402329`) | It is sound by reading; Miri was not available. A block is immutable, and is freed in its own arena with its own alignment. A page's `u16` offsets keep it below the limit. |
| Relocation (`9cb3b89`) | It loses nothing. Copies are synced before the index, old extents are released after the rename, and an uncertain commit stops all allocation and hole punching. A patch holds its own reference. |
| Signature tables (`cadf1aa`) | They accept what the library does. A new test compares both on 18 signatures whose `R` is the identity, has torsion or is not canonical. |
| The lookup before a segment's removal (`7fb96a6`) | It closes the stated race. It proves that the object exists, not that the new volume's copy is intact. |

Relocation has two costs that were left. A checkpoint can write as many pages again as have changed, and the check for a nearly full disk counts only the dirty ones.
And while a commit waits for a page's disk read, a read-ahead of that page waits too.
