# A restore took a silent node for a stopped one, and two restores shared an archive

Found by an independent model, by reading, while it examined a trial restore in a copy of the cluster directory.

## How it showed

`cluster restore --yes` went ahead when a node's status request failed for any reason: a partition, a paused process, or a revoked admin credential.
The old cell could then serve beside the new one. And two restores from one state of the directory both archived under `generation-6`, so the second
history met the first one's segments under its own names.

## Cause

Only an answer counted as running. The archive's name had only the manifest version, which a copy of the directory repeats.

## Fix

A node counts as stopped only if its host refuses a connection. The nodes of a lost zone cannot, so the operator names them with `--destroyed`; a node that
answers is refused all the same. The archive's name ends with eight bytes of a new member's random key.

## Tests

`node_that_does_not_answer_counts_as_stopped_only_if_it_is_named_as_destroyed` and `two_restores_from_one_state_of_the_directory_use_different_archives`
in `crates/cli/tests/commands/restore_guards.rs` failed with the earlier program.

## Cost and limits

A restore beside a host that is off, or behind a firewall that drops packets, needs the new option. A firewall that rejects connections to a running node looks like a stopped node.

A trial `restore --yes` while the real nodes are stopped remains open. It has the same inputs as a real one: the root key, the backup, and refused connections.
A client that holds only the root key must accept the real one, so it accepts both.

Another model checked that argument, and tried the stamp that [recognizes a copied directory](copied-manifest.md) against it, by reading. Take two executions. In one, the hosts and the directory are lost, and the
operator restores from a copy. In the other, the hosts are only stopped, and the operator runs the same commands in a copy as a trial. The command reads the same files, the same mismatched stamp and the same
refused connections, and the client receives the same manifest. So refusing a copy refuses the real restore too, in the case for which the copy is kept. A client that demanded an approval would end the automatic
recovery that the manual promises. Only the operator's intent differs, and `--rehearse` states it. `test_client_does_not_adopt_a_trial_restore` stays an expected failure.
