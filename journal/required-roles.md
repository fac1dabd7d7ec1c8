# Writes that require a role

Chunks now [adapt](required-role-pacing.md), and `revoke-all` [lists again](revoke-all-last-grant.md) after the actor's grant.

`--actor PRINCIPAL --require-role ROLE`. [The write rules](../docs/reference/write-rules.md#required-roles) state the result.

## Problem

A user whose folder grant had just been revoked still completed a share with herself, because `if_version` covers one object. A role rests on up to 100 ancestors, on groups and on an account, each on any shard.
Required: no write applies later than 650 ms after the actor lost the role, and none after a `block` or `revoke-all` has returned.

## Options

| Option | Result |
| --- | --- |
| The state machine decides | It sees one shard. |
| The writer locks each object of the path, as with departure records | No clock, but two more leaves for each ancestor and group, and a revocation would wait for other cells. |
| The client checks, and the write expires 400 ms after a time that preceded the check | The reviewed design. Every `block` waits 650 ms, and it has the hole below. |
| **That, and the write is stale if the document's deciding grant, or the actor's own grant or block, was written since the check** | Chosen. |

**With only an expiry, an actor outlasts `revoke-all`.** Her write that grants the role again is valid for 650 ms after the first pass has revoked it. It lets her pass another check before the second pass, and that write follows the second pass.
I found this while writing the barrier. The last option ends such a chain at its first step, without a clock. It also means that a document without children needs no wait and no other cell.
Rejecting the write after *any* narrowing of the document would do so too, but a batch of n checked revocations would then take n rounds.

## What the bound means

No protocol bounds when a leaf commits. The bound is on its order: a leader appends the write only after three clocks, read after its arrival, have confirmed its timestamp.
So it follows no write of its shard that began 650 ms after the loss. `block` and `revoke-all` on a folder send such a write to every shard. A read would not do, because it misses uncommitted entries.

## Costs

- An attempt takes a read of the time, the check, and one round trip between members, which the shard's later writes share. All of it must fit in 400 ms. Its latency was not measured.
- A chunk has at most 32 checks, so that those of a large batch end in time. That number is an estimate.
- `block` and `revoke-all` read the document's children. With one, they take 650 ms and 64 leaves, and need every cell, even in a ledger that never requires a role.

## Checks

The simulator holds a checked write while its actor loses the role in each of eight ways. Each of five broken variants then applies it: `RoleNeverExpires`, `IgnoredGrantee`, `UnconfirmedRoleTime`, `ReissueWithoutCheck` and `ReturnWithoutBarrier`.
At first the held write was a grant, which R7 rejected by itself, so that `IgnoredGrantee` passed. No variant keeps the wait and omits only the leaves.

Of 300 seeds with bit 26, alone and with gateways, stopped clocks, expiries or new cells, none violated a safety property. Three of the 60 with gateways made no progress, as did two of 80 without bit 26.
The fault test with real processes sends no such write.

An independent model's tests with real processes found two defects:

- Each write of `revoke-all` was checked, so an owner through a group revoked her own role and left 1,501 of 2,500 grants. The first fix checked only its first write, and the same tester then had it revoke a grant 3 s after the actor's block had returned. Now each write is checked, and the grant that gives the role goes last, after both passes.
- If the check had found an ancestor's grant, which was then revoked, the write could follow the revocation of the actor's own grant on the document. That key now counts too. Another group's grant there still has the 650 ms.

A later check found that an untrash without an effect let a grant or a move in the same write pass below a trashed folder. A role in the trash now counts only if every other change narrows.

## Is the barrier necessary?

Yes, for the promise that no such write applies after `block` or `revoke-all` has returned. A descendant can be on any shard, and its write is valid there for 650 ms. Finding the descendants' shards needs the same cells.
Only a ledger-wide setting that forbids required roles could save it.
