# A backup host with a fast clock reported a time after lost writes

Found by an independent model.

- **How it showed:** with a clock that was 5 s fast and a stalling cell, a backup lacked up to 11 grants that were acknowledged before its `last_write_time`.
- **Cause:** the start time was bounded by the backup's newest leaf. That leaf can be written during the fetch, after another shard's head.
- **Fix:** the backup already fetches all heads once before it starts. It now stores the earlier of its own clock and the newest leaf of those heads. That leaf is of any shard, so an idle shard does not lower the time.
- **Test:** `crates/cli/tests/commands/backup_clock.rs` failed before the fix. It checks the stored time, because a write between two shards' answers cannot be timed deterministically. The tester's script showed the bug in 1 of 3 runs before the fix, and in 0 of 4 after it.
- **Cost:** each run reads every shard's last chunk once more. Under load, the time is earlier by the duration of the fetches. It is still too late if the backup host and a cell both have fast clocks.
