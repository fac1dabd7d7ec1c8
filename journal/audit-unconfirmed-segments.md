# `audit --archive` passed an archive whose loss it could not rule out

Left open by [audit-node-reports.md](audit-node-reports.md). Only a node's report tells lost newest segments from ones that are not yet archived. Without a report, as when the node
was down or ran 0.2.0, or the archive had lost its `identity`, the audit took silence for "not yet archived", and exited with 0.

Missing newest segments now pass only if a member uses this archive, and every member of the shard's cell has named its own. A silent member may be the one that has archived the
segment. Otherwise the shard has `is_absence_unconfirmed`, `valid` is false, and the exit code is 3.

`absent_segment_passes_only_if_the_members_confirm_that_it_is_not_archived` in `crates/cli/tests/commands/audit_gaps.rs` failed before the fix. Two cases of
`audit_tells_a_damaged_archive_from_an_incomplete_one` expected 0 beside a stopped node, and now expect 3.

A reviewer noted the same mistake after a gap: if no member answered the request for a frontier, the later segments were not compared with the log. The exit code was 3 all the same.
That is now an `unavailable` error, so that the audit is repeated. No test forces it.

## Cost

No format or protocol changes. While a member is down or runs 0.2.0, an audit exits with 3 unless the archive holds every complete segment of that cell. The reports are still not proven.
