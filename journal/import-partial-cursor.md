# An import undid revocations that its cursor did not cover

Found by an independent model, on real processes. `reconcile --save` had run with lists that lacked a revoked grant, a removed member and a suspended account.
`changes` printed all three as later than that cursor, but `import --since` overwrote them and exited with 0.

Such a cursor has newer heads, and an older position for the objects that were not reported. The import read only the heads. It now preserves every leaf from the position
that covers all objects, also in an outage. It does not exempt the reported objects, because the feed does not exempt documents either.

`changes_that_a_reconciliation_has_not_covered_are_not_overwritten` tests it. With such a cursor, more rows can be skipped. `heads --save` gives one that covers everything.
