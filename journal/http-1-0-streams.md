# Over HTTP/1.0, an aborted stream looked complete

Found by an independent model. When three nodes were killed during `/v1/acls`, a caller behind a default nginx, which speaks HTTP/1.0 upstream, got
status 200, about 256 of 10,000 lines and a clean end. The agent reported an error only by closing the connection, which is how an HTTP/1.0
response without a length ends anyway.

The agent now completes such a response in a temporary file, and sends it with a `Content-Length`. An error before then has its own status.
`/v1/changes` is exempt, because it may never end, and its last line tells whether it is complete.

A last line with the error would not cover a killed agent, and refusing HTTP/1.0 would break those proxies. I built neither.

`test_listings_of_a_killed_agent_are_an_incomplete_response` shows it. Such a caller now waits for the whole response, and one above 4 MiB
takes space under `TMPDIR`.
