# Commands trusted their directory

Found by independent models, on real processes.

## How it showed

- `add-learner` after an interrupted `replace` took the successor's id. The repeated `replace` took the learner for the successor and
  exited with 0, so the cell had four voters while status showed six. After an interrupted `add-cell`, the move never ended.
- `add-learner` in a directory from before a replacement issued a certificate with a member's id.
- An outdated copy that reached only two stale nodes canceled a complete move, and said to delete the only cell with its shards.
- `add-cell` reported a cell that `--cancel` had discarded between two of its steps.
- The list of a killed `add-learner` reached the cell through the next member with that id, and blocked later lists.
- A `manifest.next` older than `manifest` blocked `replace` and `add-cell` for good.
- A repeated promotion waited for every cell, since the list no longer named the learner's.

## Cause

Ids came from `manifest` and `learners` alone. The check for a newer manifest was missing from the learners' commands, passed if no
node answered, and never covered the list. An installation counted a node's *newer* manifest as success.

## Fix

Before it signs, a command gives the directory's manifest to all nodes, and needs it confirmed by three members of each cell that it
changes. A newer manifest or list on any node ends it. Every change is saved by three members
([undurable-manifests.md](undurable-manifests.md)), so one of them answers.

The status has no field for the list's version, and nodes of 0.2.0 would not send a new one. So the command offers a list of version 0,
which no node adopts and which each answers with its own version. Offering the directory's real list was rejected: with two lists of
one version in a cell, no command could have signed the version that ends the conflict.

`add-learner` refuses while a `manifest.next` is pending, and one that `manifest` has overtaken is ignored. `--cancel` deletes keys only
after three members of each source have saved the cancellation, and gives the discarded ids to the nodes. The handover's check for
fences needs three answers from each cell. `add-cell` checks at its end that its cell exists. A new node's directory is cleared of a
leftover list and key. Status does not count a learner that answers with a member's id. Only `NotFound` makes a file absent.

## What a tester found in the fix

- `--cancel` gave the nodes the discarded ids *after* the cancellation, so a directory that was lost in between reused them. They now come first.
- `renew-certificates` signed for a retired node in an outdated directory, and `remove-learner` and `--cancel` refused there with false
  reasons. They now ask the nodes. A renewal needs no majority, because nodes with expired certificates cannot answer.
- A learner to which release 0.2.0 had given a member's id could never be removed. A listed learner now always can, and a current member keeps its keys.
- One node with an abandoned manifest of the directory's version blocked its own replacement, and the error advised copying that manifest.
  Such a node now only fails to count, unless three of its cell agree. The test is in `blocked_replacements.rs`.
- A killed `add-learner` refused its own address when repeated. It now resumes.

## Tests

The tests of `crates/cli/tests/commands/outdated_directory.rs` all failed before the fix. The three answers before a handover have
no test of their own.

## Cost and limit

No format or wire change. `remove-learner` and `--cancel` need three members instead of one.

A replacement must work while another cell is down. So if each of two cells is down during a change in the other, *and* the second change
uses a directory from before the first, both can get one version and id. Closing that needs every cell for every change. `tests/python/test_known_membership.py` shows it.
Likewise, an unfinished change that only stopped nodes hold is lost with the directory; those nodes must then be replaced.

A second model checked this argument, also for [a directory from a snapshot](copied-manifest.md#what-remains), and found that it holds while `replace` must work with
another cell down.
