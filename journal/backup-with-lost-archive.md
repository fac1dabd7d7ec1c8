# One unreadable archive failed the backup of every cell

Found by an independent model. This continues [partial-backups.md](partial-backups.md).

A cell archived a segment that the last backup lacked, and then lost its bucket. It still certified heads, so it was not stale, and the failed download of its leaves ended every run.
The restore then lost the other cell's writes, and allowed a grant that was revoked there. The earlier fix had covered only the fetch of the heads.

A shard whose leaves are unavailable now counts as stale, and the run starts again without it. Keeping the first cut would have been cheaper, but its leaves and its name belong to heads that the backup does not get.

`backup_updates_the_shards_whose_leaves_it_can_read` in `crates/cli/tests/commands/lost_segment.rs` times out without the fix, and the tester's script passes with it.

Such a run waits one `--timeout` for every four unreadable shards, and fetches the last chunk of each other shard again. An outage of an archive now makes a backup partial instead of leaving it unchanged. A first backup still needs every shard.
