# A stopped cell multiplied the duration of `/v1/acls` requests

Found by an independent model. It was a regression of the bound on reads ahead in [agent-common-bounds.md](agent-common-bounds.md), and was never released.

With one of two cells stopped and a timeout of 5 s, 200 concurrent requests of 1,000 documents took up to 45 s, against 10 s before that bound. Requests for the running cell took up to 4.4 s, against 0.8 s.

## Cause

Listings that waited for the stopped cell held all memory for reads ahead. A request learned one unavailable shard from each listing that timed out, so a short read-ahead
needed many consecutive timeouts for 32 shards. A listing whose *account* was in that cell waited for its own timeout even after its shard was known to be unavailable.

## Fix

While a request of several documents runs, it asks each shard without a head of the last second for one. A shard is unavailable for the request while those probes time out.

- The listings of a shard that had no recent head at the start wait for its first probe, and hold no memory meanwhile.
- A listing reads no account in an unavailable shard. It uses the account filter at once, and is `unavailable` if that cannot answer.

I did not mark a whole cell after one shard's timeout. One shard can be fenced or overloaded while its neighbors serve.

My first attempt probed only the shards of the documents, and did not change the reads of accounts. With the grantee in the stopped cell, 50 callers still took up to 60 s, against 20 s for f50f75f.

| Callers, with a round trip of 20 ms | Longest request: now, f50f75f | Running cell only: now, f50f75f |
| --- | --- | --- |
| 50, cell paused | 5.4 s, 10.2 s | 0.19 s, 0.24 s |
| 200, cell paused | 9.4 s, 10.6 s | 2.8 s, 0.61 s |
| 200, cell killed | 9.8 s, 10.6 s | 2.7 s, 0.48 s |
| 50, the grantee's cell paused, no account filter | 5.4 s, 20 s | all `unavailable` |

Each row is one run on a saturated host, of the dev profile against a release build of f50f75f.

## Tests

Both failed before the fix, because the response took over 120 s:

- `test_listings_find_all_shards_of_a_stopped_cell_in_one_timeout` in `tests/python/test_agent_batch_isolation.py`
- `test_listings_wait_only_once_for_an_account_of_the_stopped_cell` in `tests/python/test_agent_outages.py`

## Cost

- At an idle agent, a request of several documents takes one more round trip, and fetches a head of every shard.
- Listings that are in progress when a cell stops, or that wait for an account before the first probe ends, hold their memory for one timeout. Other requests read less ahead meanwhile.
- There is no format or wire change.

An independent model measured a further cost. While a cell is stopped, 1,500 small requests a second for the running cell took the agent to 93 to 144 MB instead of 25 MB, probably through the aborted probes. It grew no further.
