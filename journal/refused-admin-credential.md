# Cluster commands took a refused credential for an outage

Found by an independent model. Release 0.2.0 has it too.

## How it showed

With a writer's or a revoked credential in `admin.toml`, `replace`, `add-cell`, `add-learner` and `remove-learner` retried until their timeout, up to an hour, and exited with 3 instead of 2.
`restore` suggested `--destroyed` for nodes that were running.

## Cause

`wait_for_quorums` repeated every client error, and `query_nodes` counted a refusal as silence.

## Fix

Both fail once three nodes of one cell have refused the credential. Fewer do not end a command, so a faulty minority cannot block one.

- Steps that need no answer still ignore refusals, because `credential issue` must be able to replace the credential.
- `cluster up` starts the stopped nodes before it reports the refusal.
- A single refusal proves that a node is running, to `restore` and to the check for a copied directory.

## Tests

Both tests in `crates/cli/tests/commands/refused_credential.rs` failed with the earlier program.

## Cost

None. If fewer than three nodes of a cell answer, the command still waits and exits with 3.
