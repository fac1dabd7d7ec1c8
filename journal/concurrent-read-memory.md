# Concurrent reads had no common bound on the agent's memory

[agent-common-bounds.md](agent-common-bounds.md) fixes what remained here, except that a page counts only after its arrival.

Found by an independent model. This continues [check-memory-and-time.md](check-memory-and-time.md).

## How it showed

900 single checks below 16 folders with 256 groups took over 1 GiB. The agent also held any number of histories with proofs, each of any
size, and any number of long listings.

## Cause

Only batches of checks had a budget.

## Fix

Listings, histories and proofs share 1 GiB. Each page
counts when it has arrived, so a request that waits for a stopped cell holds only its earlier pages. A request that does not fit is
`overloaded`, because waiting with those pages could deadlock. The first 128 KiB of each are not counted.

The sizes are estimates from the data structures: 12 times the responses of a proof, and the longest ids for a listing.

## Tests

`tests/python/test_agent_read_memory.py` fails without the fix. None covers the count of a history without a proof, or of a check's proof.

## Cost

The agent always refuses the proof of a history of over about 89 MB of leaves. About eight listings of over 262,144 entries can be in
progress. A refused listing aborts its `/v1/acls` response. No format or wire change.

## A budget for single checks was undone

They had a `CheckBudget` of their own, which kept the 900 checks below 1 GiB. A new tester, also an independent model, found two regressions:

- Checks that waited for a stopped cell filled it. Unrelated checks then took a median of 1.6 s, and 4 to 6% failed.
- Each ancestor counted 170 KB, and new calls overtook waiting ones. With 8 folders, 1,500 callers and a round trip of 60 ms, 91 checks timed out and the p99 rose from 0.24 to 4.0 s.

Both are worse than the memory, which takes the largest possible hierarchy. Untried: keep the ancestors' sizes in the budget, admit in order of arrival, and release the records of a stalled call.

## What remained

[A later fix](agent-common-bounds.md) closed these, and made their tests ordinary ones.

`tests/python/test_known_agent_limits.py` has expected failures for the single checks and for the first two of these, for which I built no fix.

- A reconciliation holds its changed groups and accounts in memory.
- 17 batches of 10,000 checks that wait for a stopped cell fill the limiter, and delay other batches of over 256. A limiter for each cell would
  need to know a batch's cells, which include those of its unread ancestors.
- A page counts only after its arrival, and the listings of one page in `/v1/acls` do not count.
  `test_known_listing_memory.py` is expected to fail for the latter.
