# A canceled `add-cell` made clients trust removed learners

Found by an independent model. It was a regression of [newer-learner-list](newer-learner-list.md).

## How it showed

A learner was removed, and an `add-cell` was canceled. A client with the current `manifest` and `learners` sent its credential to the removed learner at a seed.

## Cause

A client takes its manifest for outdated if more ids are missing from both files than the list's version explains, at two versions each. The cancellation reserved five ids with one version.

## Fix

Each reserved id adds two versions. Nodes of 0.2.0 adopt any higher version. The ids of a manifest's copying cell count as missing, since they may have been reserved after it.

## Tests

`client_sends_no_credential_to_a_removed_learner_after_ids_were_reserved` in `crates/cli/tests/commands/removed_nodes.rs` was an expected failure before the fix.
`reserved_ids_make_only_an_outdated_manifest_accept_unlisted_nodes` checks that an old manifest still accepts newer members.

## Cost and limits

No format or wire change. The count is still too low if 0.2.0 canceled the move, or a learner was added while the canceled cell was copying. By reading, a client then accepts a removed
learner whose id is above every member's and below the list's highest. So does one whose manifest has a copying cell.

A second model showed both cases that need no 0.2.0 on real processes, as expected failures in `tests/python/test_known_removed_learners.py`; a list that names its
removed learners would close them, and has not been tried.

## An old `learners` file

**This is not fixed.** Take a client whose file lists learner 6, and two executions: the learner serves, or it was removed and still runs with its certificate. The client's files, and all that it receives from the
learner before its `Hello`, are equal. So it must ask a member first, or send the credential.

A member's greeting does list the serving learners before any credential is sent. Waiting for it was not built: it adds a handshake to every restore that a learner serves, returns the herd to the
voters that learners exist to protect, and fails for a client that reaches only learners. A member that missed the removal would also still list it. A credential that is bound to the connection would end the leak for
members and learners alike, and is a new wire version and credential format.

`client_with_an_old_list_sends_no_credential_to_a_removed_learner` is expected to fail.

A second model checked this argument: it holds for a bearer credential, and a credential that is bound to the connection is a fix that has not been tried.
