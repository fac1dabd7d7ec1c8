# `reconcile` omitted changes, and advanced its cursor

Found by an independent model, on real processes without a fault.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A document with over 16 ancestors was listed nowhere when its folder was trashed. | An invalid chain fell back to a check, which only denies. Ancestors beyond the 16th were not read. | Cycles and chains of up to 256 pass on statuses and changes. A longer chain is always `changed`. |
| An untrash was missed in 16 of 200 calls while another caller toggled the trash. | The status came from a second read, and the first read decided that changes of status did not count. | If the two reads disagree, the document is `changed`. |
| `--save` accepted `4711` for `004711`, whose folder had changed, or whose first write followed the cursor. | The search looked only for a document with its own leaves on both sides of the cursor. | Any unlisted document with a change after the cursor counts. So does an unlisted child of a changed document, which takes a search from the log's start. |
| A damaged id in a later part of the agent's split list went unnoticed. | `documents_only` skipped the search. | That response has `cursor_not_advanced`. |
| The example app kept content below a deleted folder. | It had no link for a folder that was created after its backup. | It also asks about every document whose parent it lacks, and about all of them until it has reconciled. |

Refusing every list with an unknown id and any changed document needs no search before the cursor. But it refuses a header line, so it was not built.

The first fix failed such a later request with 400, to protect existing callers too. An independent model showed that this refused correct lists for good:
a request sees only its own ids, so one document without a record sufficed if any other part had a change. The caller then never got that part's
deletions. The request now returns its lists with `cursor_not_advanced`, which `test_later_part_with_an_unknown_id_returns_its_lists` shows; it failed before.
A caller that ignores the field there still skips the change of a damaged id, as in 0.2.0. The first request is the same as one with a complete list, so
its cursor must advance, and the agent keeps no state between requests. `tests/python/test_known_import.py` has that expected failure.

The first version also refused an unlisted document whose only leaf is its deletion, and an existing test failed. No cursor hides a deletion, so
that is exempt again. Since a deletion now passes through an overlong chain, `import` also reads such a chain to its end.

## Tests

The four tests of `crates/cli/tests/commands/reconcile_omissions.rs`, `test_damaged_id_in_a_later_part_is_reported` and both cases of
`test_restored_app_server_purges_below_a_folder_that_its_backup_lacks` failed before the fix.

## Cost

No format or protocol changes. A list with an unknown id needs `--assume-complete` more often: if any document was created after the backup, or if a
listed one has changed and the whole log exceeds 4,194,304 leaves. Below that size, such a list costs a read of the whole log. A later part of a split
list with an unknown id has `cursor_not_advanced` if another part has a changed document, unless it sets `assume_complete`.

## Truncated lists

A list that is cut at a line's end is the same input, on the same ledger, as the right list of a server that holds fewer documents, or whose backup precedes the others.
So no test of the list can refuse one and accept the other. Searching the log although every id is known would refuse each such server once any other document changes.
Searching only if the last line lacks its line ending would do so for lists that a program joins with line breaks. Neither was built.

One option remains for this and for an ignored `cursor_not_advanced`, and is untried: a cursor that also holds its predecessor and the documents reported since. The next
reconciliation could then list the others. That changes the cursor's format, and its size grows with the changes, or it protects for one reconciliation only.
