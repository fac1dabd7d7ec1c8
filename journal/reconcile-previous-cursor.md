# The cursor of a split or truncated list skipped a change

Found by independent models, on real processes. This continues [reconcile-returned-cursors.md](reconcile-returned-cursors.md), whose two attempts kept state in the agent.

## How it showed

A revocation was in no response, and no later reconciliation listed it, if

- a later part of a split `/v1/reconcile` ran before the first, at another agent or before a repeated first part;
- a later part had a damaged id, and the caller stored the first cursor, as the manual of 0.2.0 says;
- the file of `reconcile --save` was truncated. A truncated list of principals did the same.

## Cause

The returned cursor claimed that the caller had seen every change before it. The program knows that only for the ids of the one list that it has read.

## Designs

| Design | Closes | Why not, or why |
| --- | --- | --- |
| The cursor holds a digest of its list, and another list falls back to the older cursor. | all | Lists change between restores, so the older cursor would never advance. |
| The cursor holds the unreported changes. | all | It needs the log, which a checker cannot read, and grows forever in a ledger that two applications share. |
| A later part is refused unless it names the first part's cursor, or the parts are declared. | split lists | It fails every caller of 0.2.0 that splits a list, including its example server, which is correct. Their restores would purge nothing. |
| One request streams a list of any length. | nothing by itself | Callers that split keep the bug unless they are refused too. |
| The cursor's heads lag by one reconciliation. | all but two wrong lists in a row | Every change is listed twice, and `changes` replays the log from the backup. |
| The cursor holds its predecessor's sizes and the reported objects. | the same, for the next reconciliation | Chosen: it needs no state, and no caller changes. |

## Fix

Let B be the previous cursor and H the heads. A reconciliation compares an object that the cursor records as reported with H, and any other with B. Its own cursor
has H as the predecessor. Every part of the next reconciliation begins after H exists, so it lists whatever a part of this one missed before H, in any order and at any agent.
An object is recorded by 8 bytes of its digest. A collision only restores the old behavior for that object.

`assume_complete` changes nothing here, because it says nothing about the order of the parts. `test_reconcile_of_a_wrong_list_keeps_the_cursor` required the skipped revocation to stay
unlisted after it, and now shows the advance with the change feed.

## Tests

All ten cases of `tests/python/test_reconcile_skipped_changes.py` fail on f50f75f. The first six were expected failures.

## Cost

- Such a cursor has `format_version` 3, which 0.2.0 refuses. Upgrade all agents that share a stored cursor together. It grows by 16 bytes for each shard and each reported object, at most by 33 KiB.
- The next reconciliation lists again the changes of the later parts, and those beyond 2,048 objects. It does so once.

## What remains

- A document that two consecutive lists lack. The lists of an application that shares the ledger lack the other's documents every time, and the program gets the same requests in
  both cases. To tell them apart later, a cursor would have to keep every change that it has not reported, or every one that it has, without a bound.
- `changes` uses only the heads. So it skips the change if it gets the first cursor of parts that ran out of order at two agents, or before a repeated first part. That
  cursor equals the one of a complete list, whose caller must not get the log since its backup. A cursor that `/v1/heads` returned before the first part is safe.

`tests/python/test_known_reconcile.py` has an expected failure for each.

A second model checked both arguments and found that they hold for a cursor of bounded size that advances; it added an expected failure for a part that ran before the
first, followed by one truncated list.

## Found afterwards

An independent model found two mistakes in this change.

- The manual allowed the parts in any order, and said that only two lists that lack a document skip its change. But a part that ran before the first counts as such a list, so
  one truncated list after it suffices. The behavior is the first case above. The manual now says so, and again tells callers to send the first part first.
- The independent verifier only hashed `previous`, so it accepted any bytes with a matching checksum. It now decodes them, and requires ascending digests.
  All six cases of `test_malformed_previous_cursor_with_a_matching_checksum_is_refused` failed before that.
