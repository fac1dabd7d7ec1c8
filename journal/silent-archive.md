# A node whose object store does not answer

[slow-archive.md](slow-archive.md) replaces the constant timeout, and removes its cost.

Found by an independent model, on real processes. With the S3 requests of one node unanswered, `history`, first backups and
checks from an old head timed out through that node, although four others could answer. With 503 instead, the clients moved on.

The read had `object_store`'s timeout of 30 s, which no client outlasts, and a client does not move a bulk read by itself.

A range read, which is what a client or a peer waits for, now ends after 3 s and one more for each MiB. The node refuses, and the
client asks another. Uploads, listings and scans keep the longer timeout. A shorter timeout for all requests was not built,
because it would fail uploads of 16 MiB on a slow link.

`range_from_a_silent_store_ends_at_its_own_timeout` failed before the fix. The cost is that a store which takes over 3 s for
a small range cannot serve such reads.
