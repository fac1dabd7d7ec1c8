# An import that withheld rows for a skipped move gave the wrong advice

A regression of [import-skipped-moves.md](import-skipped-moves.md), found by an independent model. With one changed parent in a newer export, the summary said to correct the rejected
lines and repeat the command. No line was rejected, and a repetition never helped.

The message predated that cause. It now says to remove skipped moves or apply them with `--since`. `summary_of_withheld_rows_says_how_to_apply_a_skipped_move` in
`crates/cli/tests/commands/import_unmoved.rs` checks the message and that step.

The import still withholds rows if the document was deleted with its old folder. An exemption was not tried: it gives less access, and a move of an ancestor could make it unsafe.
