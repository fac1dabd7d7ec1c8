# Writes whose caller has left

The Unix socket now needs a deadline too: see [required-deadlines](required-deadlines.md).

## Problem

A paused agent reads old requests when it resumes, and gives each grant a new base. That base includes the revocation
that the caller made elsewhere after giving up, so the grant applies. hyper drops a request when it reads the end of the
input, but a pipelined request after the grant keeps it from reading that far.

## Options

Each trial stopped an agent with SIGSTOP, and sent five grants and 0 to 1,592 checks on each of 200 connections, either in
one system call or in one for each request. It closed the connections, revoked all 1,000 grants through another agent,
waited 2 s and resumed. The table counts the grants that returned, for the two ways of sending.

| check after each choice of a base | Unix socket | TCP |
| --- | --- | --- |
| none (3582383) | 200, 200 | 400, 400 |
| `poll` for `POLLRDHUP` | 0, 0 | 144, 148 |
| the same, and over TCP at most an eighth of the receive buffer unread (three runs) | 0, 0 | 0, 0 |

`POLLRDHUP` detects a FIN behind bytes that have arrived. From 118 KB of pipelined requests on, the receive window closes
and the FIN stays in the caller's kernel, so the socket looks open. The agent therefore treats a long backlog as a possible
close. The cost is that a connected caller who pipelines over about 16 KiB behind a write gets 503 for it. The fraction is
a margin of seven below the measured 118 KB, with Linux's default buffer of 128 KiB. Other buffer sizes were not tried.

Not built:

- A read or `MSG_PEEK` returns the pipelined bytes, and not the end of the input.
- Draining the socket into a buffer needs a limit too, and must wake hyper for the bytes that it took.
- An interim `100 Continue` would provoke a reset, but the agent cannot know how long to wait for it.

The connection is shared through a mutex. Duplicating its descriptor is less code, but doubles the open files.

## The deadline

Behind a proxy or a queue the connection says nothing, so a write takes `deadline_ms`. It is a body field, because a
misspelled header, or one sent to an older agent, would be ignored, while an unknown field is refused. It is absolute,
because a duration would start when the agent resumes. A value in seconds lies in the past, and one in microseconds is
beyond the year 9999, so both mistakes are refused.

## Requiring the deadline

An optional deadline left the default unsafe: a proxy that held a grant for 2 s let it undo a later revocation, and no
example set the field.

| option | result |
| --- | --- |
| a default deadline from the request's arrival | useless, because the delay precedes the arrival |
| require it for every widening write | closes every case, but breaks each program on the Unix socket, where the connection already shows the caller |
| require it over TCP and with a forwarding header (chosen) | only a proxy to the Unix socket that adds no header remains, which no byte distinguishes from a caller |

`--direct-tcp-callers` restores the connection check for callers that cannot use a Unix socket. A forwarding header overrides it.
Narrowings never need a deadline, because a late one allows nothing and a refused one would keep access.
