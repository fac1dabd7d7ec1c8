# Answers reported a version at which they did not hold

Found by an independent model, without any fault: 9% of the denials that raced a block, and a third of the racing `document-status` calls. The fault test had seen the first once in 24 million calls.

## Cause

Both took the decision from a later read than the version. A check reads a block after the document's header. `document-status` read the header, and then ran a check for the inherited status.

## Fix

The version, the size and the parent come from the read that decided.

- A denial by the document's own block reports the header that came with that block. Repeating the document's read was the alternative, but saved checks of version 4 without that step must stay valid.
- `document-status` takes a check's status only if the check has the header's version. Otherwise it [reads the chain itself](one-status-rule.md) above that header. Repeating the pair until the versions agree would starve on a busy document.

The sketch was to take the check's read only if there is no `ancestor`. That misses a move into a trashed folder between the two reads, which paired `trashed` with the old parent.

## Tests

`denial_by_an_own_block_reports_a_version_with_that_block` in the verifier, and `status_has_the_version_and_the_parent_of_the_read_that_decided`, which writes between the two reads through a proxy.

## Cost

A status of a document that changes during the call takes one or two more round trips.
