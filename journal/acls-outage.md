# One document of a stopped cell ended `/v1/acls`

Found by an independent model. The response had no way to report one failed listing, so the first failure became its status, or aborted it.

An `unavailable` listing is now a line with that error. A shard that has outlasted one timeout fails its further documents at once, because
10,000 documents would otherwise wait for 40 timeouts. If no listing succeeds, the status is 503 as before, so a caller that retries on
the status still does so in a full outage.

`test_listing_for_a_stopped_cell_fails_no_other` shows it.

It changes the API: a caller must check each line for `error`. Such a line has no `entries`, so it cannot be read as an empty listing without
a default. An outage that begins after the first 65,536 entries of one listing still aborts the response.
