# One rule for the status of a chain

An independent model found two bugs on real processes:

- `document-status` said `active` below a trashed or deleted ancestor if the chain had over 100 documents, and `reconcile` disagreed.
- `reconcile` of 30,000 documents below a cycle stopped the agent's checks for up to 10 s.

## Cause

`document-status` was a check, which denies an invalid chain and reads no further. `reconcile` had its own walk, which ended after 1,600 links. It went that far around a cycle, two to four times for each document, without an await.

## Fix

A document has the status of the nearest deleted document of its whole chain, or else of the nearest trashed one. `Ancestry` in the verifier holds one header for each document, and finds the nearest match of a predicate for all
of them in one linear pass, which also ends a cycle. `reconcile` uses only that, and so needs no limit. `document-status`, and the guard of `list-children` after a recovery, use it whenever a check leaves the status open.
They prove an inherited status by the interval rule, over the links and the source.

Making the check itself decide `deleted` in an invalid chain was rejected. Saved checks of versions 3 and 4 say `denied` there, and a check's work must stay bounded on a gateway. Both answers deny.

Replacing the check in `document-status` altogether was rejected too. A check isolates a stopped cell, and the reader of chains waits for all of its documents.

## A regression

An independent model trashed a document and then restored its folder during the call, and got `active` in a quarter of its trials. 0.4.0 had that race in under 1%, inside its check. I had proven only a trash or a deletion at one instant,
and paired the first header with later ancestors. An active status now needs every link of its chain at one instant, in the check, in the whole chain and in `reconcile`. A new client takes one more round trip for that.
`document_that_is_trashed_before_its_folder_leaves_the_trash_is_never_active` shows it.

## Tests

- `ancestry.rs` compares 200 random graphs with a naive walk and with checks, and counts one visit for each document in a chain of 3,000 below a cycle.
- `status_in_an_overlong_chain_equals_that_of_reconcile` runs the commands.

## Cost

`reconcile` takes one round trip for each level of unlisted ancestors, now also beyond 1,600. A listed folder is read once instead of twice.

Moves, `import` and listings keep their own walks. They ask whether a chain is valid, and report no status.
