# Answers that wait for a slow reader

Found by an independent model, on real processes. Forty clients that sent bulk checks and did not read took a node to 4.5 GiB.
A late reader once got a frame of 69,996,542 bytes, above the limit of 64 MiB.

A check's cost is estimated at 1 KiB, but its answer can have 77 KB. All shards of a request go to the bulk provers or disk
readers at once. Their answers then waited in the batch, where the limit on unsent responses did not count them, and left in
one frame.

Such an answer now counts against that limit from its arrival. So the existing rules apply: the node admits no more, and closes
the connections that do not read. A response joins answers only up to 16 MiB.

Limiting a connection's jobs on other threads was not built. Whether a job needs the disk is known only after an attempt, and a
limit would make cached answers wait behind a stalled read. Work that was admitted before the limit was reached still finishes,
so memory can exceed it by that much.

Both tests in `large_answers.rs` of the service failed before the fix. It changes no format; a large batch takes more frames.
