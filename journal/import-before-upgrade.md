# An import failed for good before `cluster upgrade`

Found by an independent model, as a regression of [import-keeps-restrictions.md](import-keeps-restrictions.md). At format 5, a file with a restricted top-level folder passed its dry run, was written in part,
and then failed in each repetition. The import had begun to write such a restriction, which needs format 6, and took the client's refusal as fatal.

## Fix

The import reads the format version first. Below 6, such a row states no restriction. So an unrestricted document is imported as 0.4.0 imported it, and a repetition after the upgrade restricts it.
A restricted document would lose its restriction, so the plan rejects that row by line, also in a dry run. No temporary move has such a link either.

The finder proposed to reject each such row whose document has a parent. That would keep an unrestricted document in a folder that the file takes it out of.

The example server had the same fault: `make_private` of a top-level document failed before its `revoke-all`. It now continues, as it did in 0.4.0.

## Tests and cost

`import_order/old_format.rs`, and one test in `test_examples.py`. A file with a status or a parent costs two more round trips. Only a leaf shows a version, so an empty ledger gets one
without an effect if the file has such a row. Until the repetition, a later move of that document does not restrict it.
