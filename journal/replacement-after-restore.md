# `replace` took another command's successor for its own

Found by an independent model. Release 0.2.0 has it too.

## How it showed

After a restore, `replace --node 2` exited with 0, replaced nothing, and said to stop node 2 and delete its keys and data. That host ran the live member 7.
By reading, the same model found that a repeated command ignored a `--learner` that its first run had lacked.

## Cause

The command resumes if the manifest has a successor of the node. A restore records its new members in the same way. The resumption compared the addresses and the zone, but not the learner.

## Fix

- The command refuses a successor whose key is in `restored-heads.toml`, and names the id to pass.
- It refuses a `--learner` that the signed successor does not promote.
- If the successor has the retired node's address, the report says to keep the successor's files. An ordinary replacement on the same host had the same misleading text.

## Tests

These tests in `crates/cli/tests/commands/member_changes.rs` failed before the fix:

- `replacement_of_a_node_that_a_restore_has_retired_is_refused`, which also repeats an ordinary replacement
- `repeated_replacement_refuses_a_learner_that_it_does_not_promote`
- `report_does_not_ask_to_clear_the_host_whose_address_the_successor_has`

## Cost and what remains

No format or wire change. A restore of release 0.2.0 wrote no `restored-heads.toml`, and its manifest equals that of five replacements at the same addresses.
The command then still exits with 0 for an old id, but with the corrected text. If the successor's configuration has left the directory, a `--learner` that is not listed is accepted,
because a finished promotion has no other record.
