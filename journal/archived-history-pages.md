# `history` timed out on a healthy object store

Found by an independent model, on real processes and an S3 mock. A document had 13 writes in each of 18 archived segments. With range reads of 0, 30, 50, 100 and 150 ms, the first 0, 3, 4, 7 and at least 11
attempts failed. At 150 ms, 0.2.0 failed 8 times.

## Cause

A page must arrive within one timeout. It covered 16 segments, on the assumption of two requests for each. A segment with several of the leaves is read ahead whole, in about six.

## Fix

Such a segment now counts as eight, so a page has two of them. A limit of two for all segments was rejected, because a sparse history would take eight times the round trips.
`history_page_ends_after_16_sparse_or_2_dense_segments` covers the rule. A dense history takes more pages. Sixteen sparse segments can still exceed the default timeout at about 200 ms for each request.

The tester's script then succeeded on its first attempt at 150 ms.
