# Two omissions in a restore's report

An independent model listed both as leads. Each test failed before its fix. The fixes cost up to two more reads for each restore.

| How it showed | Cause | Fix | Test in `crates/cli/tests/commands/` |
| --- | --- | --- | --- |
| `has_cut` was true for a partial backup over one of 0.2.0, whose stale shards have no cut. | Only the newest backup's cut counted. | The last complete backup needs one too. | `partial_backup_over_one_without_a_cut_reports_no_cut` in `partial_backup.rs` |
| A restore from the older of two [alternating disks](alternating-backup-disks.md) did not mention the newer backup. | Only `cluster backup` read the directory's record of that path. | The restore and its preview warn, and print `is_older_than_last_backup`. | `restore_from_an_older_disk_warns_of_the_last_backup_at_that_path` in `backup_location.rs` |

The record is of one path, so a newer backup at another path or in S3 is not mentioned.
