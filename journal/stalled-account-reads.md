# A cell without a majority failed checks that did not need it

Found by an independent model. With three members of one cell killed, a new agent failed 38 of 100 checks whose records were all in the
other cell, and `acl` failed for an unmarked account. One fenced shard did the same.

The fallback to the document's own filter ([batch-outage-coupling.md](batch-outage-coupling.md)) ran only if no node accepted a connection.
A surviving node accepts it, and refuses each request.

A check now falls back when its read of the account has stalled for a quarter of the timeout, or has failed as `unavailable`. It keeps waiting
if the filter is known to be incomplete and the cell is connected, because the filter would only lead to the same read again. A listing reads
the marks of all its accounts and then the headers of the marked ones, beside its first attempt, and takes whichever ends first.

`tests/python/test_agent_lost_majority.py` and `check_avoids_an_account_whose_shard_is_fenced` show it.

The cost is in an overload: a check whose account is late repeats its first step once, and a late listing reads one mark for each account.
Both go to a shard that has just answered.
