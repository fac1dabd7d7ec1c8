# `audit --archive` reported the segments of a moved shard as `dropped`

Found by an independent model, on real processes without a fault. A source node deletes a moved shard from its default archive.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Exit code 4 for an audit that overlapped `add-cell`. | A regression of [audit-node-reports.md](audit-node-reports.md): the reports were fetched at the start, and a shard was listed when a thread reached it. | The node is asked again before the finding. It removes its watermark before the files. If it is silent, its first report counts. |
| Exit code 4 for every audit with a `--state` from before the move. | The state said that the segments had been verified there. | That is forgotten if the shard has no segment there, and every member of its cell names another archive. |

`state_from_before_a_move_does_not_report_the_moved_shard` in `crates/cli/tests/commands/add_cell.rs` shows the second case, and failed before the fix. Only the model's own
script, which depends on timing, shows the first.

## Cost

One more status request before such a finding.
