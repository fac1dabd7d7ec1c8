# A restore that was killed while it wrote its marker could not be repeated

Found by an independent model, in [the fix for leftover data](restore-leftovers.md).

- **How it showed:** the repetition refused a custom data directory as "not empty".
- **Cause:** the marker was written through a temporary file in that directory, which then counted as data.
- **Fix:** the marker is created in place, and an empty one is valid. It costs nothing.
- **Test:** `restore_that_is_killed_at_its_first_file_in_a_custom_data_directory_can_be_repeated` in `crates/cli/tests/commands/restore_guards.rs` failed with that error before the fix.
  Its kill races with the write, so it can miss the bug, but it must pass after a kill at any instant.
