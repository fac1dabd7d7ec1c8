# A write takes effect only under the conditions that its caller saw

## Problem

A review by a model reproduced three races on real processes.

| Race | Cause |
| --- | --- |
| A role change by a link's hash re-created the revoked link in 197 of 200 trials. | The existence read ran once, before the write. Neither the base nor the reissue depended on it. |
| A canceled grant made a document public 1.4 s after its caller left. | A reissue lived for 100 ms plus twice the previous attempt. |
| A grant with an unknown outcome landed between a listing and its first revocation. | A listing commits nothing, so it orders nothing. |

## Every path that repeats, forwards or splits a write

`if_version`, the base and the expiry are in the bytes of a `Write`. The link conditions follow from its body (`WriteBody::list_conditions`).
So a path that copies a `Write` cannot drop any of them, and only `PendingWrite` builds a new one.

| Path | What it does | Why conditions and expiry hold |
| --- | --- | --- |
| The engine's retry, hedge and failover | sends the same `Write` under a new nonce | same bytes; it stops at the deadline or the cancellation |
| Reissue after `stale_base` | new id, base and expiry | `begin_attempts` consumes a `ConditionProof`, which only proven reads create, and which limits the base |
| Reissue after a history search | the same | the same; it also needs a `WriteAbsent` |
| `write_many`, `/v1/writes`, `revoke_credential` | splits a batch by shard and into chunks, never a write | each write is its own `PendingWrite`; conditions are read for each chunk, after the earlier writes to the key |
| A caller's own `Write`, and `with_reissue_id` | keeps the base | conditions are proven for each attempt, and a base after their head is refused |
| Import | packs rows into writes with a fixed base, and plans rejected rows again from the log | it refuses hashes and short tokens, so it has no link condition; the client sets its reissue's expiry |
| Agent and CLI | one library call for each request | they repeat nothing; the agent checks its caller after each base |
| The coordinator's forwarding, and its proposals after a timeout or a leader change | proposes the same command | same bytes; every replica decides as it applies them |
| `revoke_all` | splits revocations by page | they only narrow, and have no condition |

## Link conditions

| Option | Result |
| --- | --- |
| Read again before each reissue, with any base | A revocation between the read and a newer base is overwritten. Not built. |
| `if_version` from the read | Starves on a busy document, and conflicts with the caller's own. Not built. |
| A new change `SetRole` | Old clients could not decode its leaves. Not built. |
| **The base is not after the head of the read** | Chosen. 0 of 200 trials re-created the link. |

After a revocation, the role change widens a key that was written since its base, which rule 3 rejects whatever the expiry.
A write with over 512 conditions is proven at several heads, and takes the oldest. The read replaces the fetch of a base, so a role change takes two
requests, and other writes take what they took. A short token gets the same condition, which makes an old short link's role changeable again.
The proof is a value that an attempt consumes. Omitting it is a panic in `PendingWrite`, not a compile error, because attempts of a chunk begin together.

## The lifetime of an attempt

A proven leaf is at least as old as its receipt. So an expiry of its timestamp, plus the receipt's age, plus 400 ms, is at most 400 ms after the attempt's start.
In the reproduction, the reissue after an attempt of 800 ms now expires 400 ms after its rejection, and is rejected in all four trials.

The bound has a price. The client cannot tell a slow request from a slow response, so a grant whose attempts take over 400 ms gets no help from its expiry.
It then succeeds only in an attempt during which nobody narrows the object. The value is a judgment: it exceeds an intercontinental round trip, and `revoke_all` waits for it.

## Making a document private

| Option | Result |
| --- | --- |
| List, then revoke with `if_version`, and repeat | Starves on a busy document. For an empty listing it commits nothing. Not built. |
| A change `RevokeAll` in the state machine | Atomic, but old clients could not decode its leaves, and the change feed could not name the principals. Not built. |
| Fence, list, revoke | Covers timed-out calls, but not an unexpired attempt of a canceled one. |
| **That, and again after 650 ms** | Chosen. Access ends with the first pass. |

The fence revokes a principal that is not excepted. The listing reads each page once, because a listing of one version can starve.

## The old recipe

Users have copied "list, then revoke each entry". It cannot be complete, because a grant can be in a leader's log and not yet applied.

| Option | Result |
| --- | --- |
| A deadline in node time beside the write, checked by the coordinator and the leader | Also covers delays in the network. It needs a node's time in each client before its first write, and new client and peer frames. Not built. |
| The socket's last receive time from `TCP_INFO` | Later bytes reset it, and it needs `unsafe`. Not built. |
| Whether the session has seen its socket empty since a pause | By reasoning, a timer can poll the reader before the runtime has seen its readiness. Not built. |
| **For 1 s after a pause, refuse widening writes whose timeout is not longer than the pause** | Chosen. The reproduction, with a pause of over 25 s, leaves the document private. It works for old clients. |

It does not cover a delay in the network or in a leader, a canceled call, or a write that shares its request with one of a longer timeout.

## Deadlines of 250 ms or less

Such a grant still fails on an object that is narrowed during each of its attempts. Any expiry that is later than its sample could pass after the deadline on a clock that is
250 ms behind, which breaks R7. Honoring it only under the leader that stamped the sample needs a new rule for outcomes, and still assumes that this clock is not set back. Not built. Leaders now [defer revocations](deferred-revocations.md) instead.
