# Slow lookups, connects and handshakes

## Problem
With a silent first nameserver, glibc takes 5 s for every lookup. A client's race gave up after at most 1 s and a peer's
dial after 1 s, and each discarded its lookup. With a preloaded `getaddrinfo` that sleeps 5 s, five nodes of 3582383
were all still `waiting` after 40 s. The same cancellation hit a TCP connect or a peer's handshake of over 1 s, the
search for a manifest (1 s), an operator's request (2 s) and a transfer's connect (2 s). A silent first address of a
name also used up every attempt, so the second was never tried.

## Lookups
| Option | Result |
| --- | --- |
| Longer attempts | Rejected by reasoning. Short attempts are what notices a healed partition or a dropped SYN, and every reconnect would still cost 5 s. |
| A DNS client that asks all nameservers at once | Not built. It would remove the 5 s, but bypass the name service switch. |
| One lookup for each name, on its own thread, whose last result stays | Chosen. Only a process's first connection waits. |

The cache belongs to the process, because a cluster command builds a new client and runtime for each poll. It serves an
old address while it refreshes, so the first attempt after a name moves fails. TLS makes a wrong address harmless.

The cache alone does not help a one-shot command: its default timeout is also 5 s. Extending a call's deadline
would change what a timeout means, and a write's deadline is part of its safety rule. So `Client::open` waits for
three names of each cell, before any call. Waiting for the seeds too would cost 5 s for a client whose members have IP
addresses, so that wait ends once a member accepts a connection.

## Connects and handshakes
New attempts start as often as before, but no longer cancel the earlier ones. A client adds one uncancelled connect for
each candidate, 1 s after a race has failed, so the herd tests count the same connects and handshakes as before. A
transfer must move on to the next peer, so its timeout is 2 s plus twice the last connect time to that peer.

## Credentials
A seed names no node, so discovery accepted any certificate of the cluster. Accepting only the manifest's members would
defeat seeds, which exist for a client whose members are all gone. The constructor of a connection now refuses exactly
the retired nodes, and no other code sends the credential. A client whose manifest predates a retirement still cannot tell.
