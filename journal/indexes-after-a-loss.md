# An index counted as complete after a recovery or a restore

Found twice by an independent model, on the programs of 0.4.0.

## A recovery

- **How it showed:** a recovery lost the removal of a subgroup, whose reverse record another cell had pruned. If the command skipped its backfill or timed out, checks denied a member whom `group list` showed.
- **Cause:** only the backfill made the other cells' indexes incomplete, and that needs every cell.
- **Fix:** the command sends `Begin` to every serving cell before its commit.
- **Cost:** those cells refuse listings, and search groups downward, from the commit instead of from the start of the backfill.
- **Remaining:** a cell that is down during the recovery returns with a complete index, until the `cluster upgrade` that the command asks for. It can only deny. Refusing the recovery would keep two cells down.
  Ignoring all reverse records until the confirmation would close it, but changes the trusted evaluator and the gateways' plans, and was not built.
- **Test:** `tests/python/test_recovered_indexes.py`, with an expected failure for that case.

## A restore

- **How it showed:** a backup between the activation of format 5 and its backfill restored with `needs_backfill: false`, and listings were refused.
- **Cause:** a log without any `Begin` counted as indexed if its last leaf had format 5.
- **Fix:** it does only if all of its leaves have.
- **Test:** `backup_between_the_activation_and_the_backfill_needs_a_backfill`.
