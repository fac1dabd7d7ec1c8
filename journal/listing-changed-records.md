# Listings omitted items whose records changed between two pages

Found by an independent model. After one renewed membership, a "proven complete" listing had 10 of 200 documents. A promotion, a later expiry or a move did the same.

## Cause

Only records from before the first page produced candidates, so that a listing ends and repeats nothing. Every rewrite makes a record new, and nothing in the state says what it has replaced.

## Options

| Option | Verdict |
| --- | --- |
| A second index in each entry, "present since" | It changes the state's format and works only after an upgrade. It misses a member who changes between two granted groups, and a raised role still creates a root. |
| Read the history of each new record | A grant that is really new needs its object's whole history to prove that, which may be archived. |
| Fail the token at any new record | A user in a busy folder or a growing group could never finish. |
| Read the log between two pages | At 30,000 writes/s, a pause of 10 s is 300,000 leaves. |
| Keep a moved child's reverse record as a tombstone | It covers moves but not revocations, and tokens would need a lifetime. |
| **New records are candidates, the token remembers the first documents, and a doubt fails the token** | Chosen. |

## Fix

Children, groups, principals and shared documents are listed in the order of their digests, so the age filter could simply go. A nested group with a new edge needs a check, which ignores the account's status.

A descent has no such order. Its token now has the fingerprints of the first 2,048 documents, instead of 64 nested roots:

- While it has all of them, nothing can repeat. If any shard has grown, a final pass over the newer forest finds the documents that have moved behind the cursor.
- Beyond that, new grants and memberships still make roots. A document below a new root or a new link is listed or skipped if its own records show whether an earlier page had it. Otherwise the page fails, and the caller begins again.
- A new root with a new link is skipped there. That is every document that is created in a folder, and must not fail a long listing.

## Wrong guess

I expected the order of digests to end a listing by itself. It does, but after e^r times as many pages if items are added r times as fast as they are read: the existing test with r = 5 had not ended after 200 pages.
With a bound of 8,192 new items it had not ended after as many pages either, because the final pass took all that had been added for old ones.
So a listing now fails once its new items outnumber the others by 2,048. That test used to end with exactly the old items. No rule can keep that result, because a new record and a rewritten one have the same bytes.

## Found afterwards

An independent model tried to break this.

- **A regression.** With 20,000 public documents and ten moves a second among them, 40 of 40 listings failed, where 0.4.0 had completed. I had merged the nested roots into the first 2,048 documents, so every moved root was in doubt.
  The token now also has the first 1,024 old roots that descents have listed, and a moved root is in doubt only beyond those. My first version recorded a root before its page had room for it, which the model test found at its first seed.
- **A second regression**, in that fix: a root that a descent had skipped as blocked was not recorded, so its moved and newly shared parent was listed twice. Only an old root is now expanded on that evidence.
- **A handover within one page** emptied a listing, as in 0.4.0: the reverse records were read before the user joined one group, and the edge after she had left the other. A page now repeats its reads once if one
  shows an absent membership, an inactive document or a block in an object that has changed since the page began. A check that finds no grant for a candidate is repeated too.
  A handover whose late read shows nothing, such as a pruned reverse record of a subgroup, can still be missed, as a check can deny then.
- Beyond 2,048 documents, the omission below also covers a move within one shared folder, and a folder that is moved or restricted while its grant or membership is rewritten. The known issue had understated that.

## What remains

A document can pass from a granting document ahead of the cursor to one behind it, and leaves no record in the place that is read later. A listing can notice that only by another pass, and can drop that pass's repetitions only if it remembers every item.
Without a snapshot or the log, a bounded token therefore cannot tell such a document from one that was newly shared. It would have to fail for both.

So such a document can still be omitted beyond 2,048 documents, if it moves again during the final pass, or if it moves while the last page is read. `long_listing_has_the_documents_that_move_between_its_folders` is expected to fail.

## Tests

`page_changes.rs` requires every item that all states have, under 24 random writes. With a full token it requires no repetition, and each document of an unchanged chain with a granting document, or else a failure. The three broken variants of
the old rules need a full token now, so they moved there, and the simulator detects the new `ForgottenDocument`. `test_listing_changes.py` uses real agents.

## Cost

- A token of `list-documents` grows by 11 characters for each document, up to 33 KB. A token of 0.4.0 continues as a full one. I first refused those, and the fixture of that release showed that they are stored data.
- A listing of several pages and under 2,048 documents reads them twice if the ledger was written meanwhile. Its last page may be empty.
- A listing can fail: after a renewal that affects over 2,048 more items than it has listed, under constant growth, or if a directly shared document moves once 2,048 are listed and 1,024 of them were nested.
  For such a user, other users' moves of public documents can fail every attempt.
