# A hung volume at `data/archive` blocked a start

Found by an independent model. It was a regression of [moved-and-copied-directories](moved-and-copied-directories.md), and was never released.

With an unanswered FUSE mount at `data/archive`, or a link to one, a node neither started nor logged. Every start walked the data directory to list its volumes.

The walk and the sync now omit the default archive, and any entry that leads to the configured one. They do so by name, because even a `stat` hangs. The thread that syncs a configured
archive now syncs the default one too, and a start that syncs the data directory makes that thread's first pass a full one.

The cost is that a copied default archive is synced just after the start, and not before it.

The test is `start_ignores_the_volume_of_the_default_archive_and_syncs_it_in_the_background` in `crates/cli/tests/commands/durable_changes.rs`. It mounts nothing, and checks that the start has not noticed a new volume.
