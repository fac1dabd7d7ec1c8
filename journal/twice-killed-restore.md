# A twice-killed restore could not be repeated

Found by an independent model, on a loopback cluster of 0.4.0.

- **How it showed:** one run was killed after its commit, and the next just before its own. The third refused the data directories that the first had built, as not empty.
- **Cause:** the second run replaced `restore.pending`, which alone showed that those directories hold only the backup.
- **Fix:** the new marker ends with that of the committed generation. It costs nothing.
- **Test:** `restore_is_repeated_after_a_kill_at_its_commit_and_another_before_the_next_commit`.
