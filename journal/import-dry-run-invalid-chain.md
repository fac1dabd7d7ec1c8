# `import --dry-run` counted a row of an invalid chain as imported

Found by an independent model, in 12 of 97 random cases that began with a cycle or an overlong chain. A row that repeats a document's parent is written to renew its hints. The
client refuses that write if the chain is invalid, and the dry run did not look at the chain. It now does, in the hierarchy that the planned moves leave.

`dry_run_predicts_the_rejection_of_an_unchanged_parent_in_an_overlong_chain` in `crates/cli/tests/commands/import_unmoved.rs` shows it. There is no cost.
