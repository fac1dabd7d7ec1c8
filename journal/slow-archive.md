# A slow object store failed every read

Found by an independent model, on real processes. With a latency of 3.5 s in a shared bucket, `history` and `cluster backup` failed at
any `--timeout`. The cause was the constant timeout of [silent-archive.md](silent-archive.md).

A range read that times out is now logged, and continues in the background. If it succeeds, later reads get twice its duration, so
the client's retry succeeds. Faster reads lower that limit again. Raising the limit after each timeout was not built, because a
silent store would then hold clients for 30 s again.

`range_from_a_slow_store_succeeds_on_a_retry` failed with the constant timeout. The cost is that a node refuses its first reads from
a slow store, and that a store which goes from slow to silent keeps the longer limit.

A new tester, also an independent model, found that the raised limit falls only with successful reads. After a stall of 20 s and 30 idle seconds, one unanswered request failed `history`, as any does in 0.2.0.

While the limit is raised, a read that is unanswered after the normal 3 s now sends a second request, and takes the first answer. `unanswered_request_after_a_slow_one_is_repeated` timed out without that.
It doubles the requests to a store that is really that slow. Letting the measurement expire was rejected by reasoning: each occasional `history` on a slow store would first be refused by every node again.
