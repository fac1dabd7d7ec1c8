# One stopped cell failed every import

Found by an independent model: with cell 1 down, an import that trashed one document of cell 0 exited with 3 and wrote nothing.

The import began by fetching the heads of all shards in one call. If that call finds a cell unavailable, it now fetches each shard's head by itself, and proves
its cursor by the log's root at that size. A shard without a head fails only if the file has rows for it. `stopped_cell_fails_only_its_own_rows` failed before the fix.

During an outage, an import waits for two timeouts before it writes. A cursor that conflicts with an available shard then gives exit code 3 instead of 4, and
nothing is written. Moves and deletions still need the cells of all the file's documents and their ancestors.
