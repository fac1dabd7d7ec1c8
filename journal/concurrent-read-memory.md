# Concurrent reads had no common bound on the agent's memory

Found by an independent model. This continues [check-memory-and-time.md](check-memory-and-time.md).

## How it showed

900 single checks below 16 folders with 256 groups took over 1 GiB. The agent also held any number of histories with proofs, each of any
size, and any number of long listings.

## Cause

Only batches of checks had a budget.

## Fix

Single checks have a `CheckBudget` of their own, so that they never wait for batches. Listings, histories and proofs share 1 GiB. Each page
counts when it has arrived, so a request that waits for a stopped cell holds only its earlier pages. A request that does not fit is
`overloaded`, because waiting with those pages could deadlock. The first 128 KiB of each are not counted.

The sizes are estimates from the data structures: 12 times the responses of a proof, and the longest ids for a listing.

## Tests

Both tests of `tests/python/test_agent_read_memory.py` fail without the fix. None covers the count of a history without a proof, or of a check's proof.

## Cost

The agent always refuses the proof of a history of over about 89 MB of leaves. About eight listings of over 262,144 entries can be in
progress. A refused listing aborts its `/v1/acls` response. A cell has at most 320 MiB, divided by the number of cells, of pending reads of
single checks: about 950 documents with two cells. I did not measure the time of single checks. No format or wire change.

## What remains

`tests/python/test_known_agent_limits.py` has expected failures for the first two. I built no fix for any.

- A reconciliation holds its changed groups and accounts in memory.
- 17 batches of 10,000 checks that wait for a stopped cell fill the limiter, and delay other batches of over 256. A limiter for each cell would
  need to know a batch's cells, which include those of its unread ancestors.
- A page counts only after its arrival, and the listings of one page in `/v1/acls` do not count.
