# Checking parents, expiries, suspensions and actors

These records had unit tests, but neither the simulator nor the fault test generated them. A model that had not written them extended both checkers.

## Where the new calls go

Adding them to every run would have changed each seed's schedule. One check of an expiry also makes a node time all its later rounds, so untimed rounds
would have lost their coverage. So the simulator adds them only to seeds with bit 31, and the fault test has its own `--folder-rate`.

The simulator's oracle for an expiry uses the true readings of the clocks, not the times in a certificate. For each answer it takes each signer's lowest
reading since the nonce, and requires that the check used at least the highest of three. That holds for any clocks, so no run is exempt.
The fault test cannot shift its own client's clock, so it steps one signer's clock forward instead.

## Results

No check gave a wrong answer in 3,300 seeds, of which 600 also replace members.

A run of 61 scenarios, with 1.07 million operations and 46,575 moves, found one fault in 320 operations. A node that had restarted on an empty disk did not know its
cell's format version yet, and refused each request with a write of version 3 as `Invalid`, which a client does not retry. Revocations in the same
request failed with it. Such a node now answers `Lagging` until it has a lease, and the scenario `move-through-empty-node` covers that.
The simulator could not find it, because that refusal is in the server's backend. One short run of `mixed` had passed too.

In a cell that really is below version 3, the refusal still fails the other writes of its request.

## Broken variants

A script finds every variant in the simulator. The seeds are the 50 from 2^31, when all of them started at the newest format version.
For the fault test, a temporary patch selected the variant through the environment.

| Variant | Failing seeds | Fault test scenario that failed |
| --- | --- | --- |
| `UnvalidatedLowerChain` | 6 | `move-during-check` |
| `UnvalidatedUpperChain` | 3 | `move-during-check` |
| `IgnoredMove` | 4 | not run |
| `UnvalidatedStatus` | 8 | `move-during-check` |
| `UninheritedStatus` | 26 | `mixed` |
| `IgnoredCycle` | 16 | `parent-cycle` |
| `IgnoredSignersTime` | 32 | `expiry-by-one-clock` |
| `IgnoredClientTime` | 8 | not run |
| `UntimedExpiry` | 31 | not run |
| `UnvalidatedTime` | 0 | not run |
| `IgnoredMembershipExpiry` | 35 | `expiry-by-one-clock` |
| `IgnoredSuspension` | 34 | `move-during-check` |
| `IgnoredResumption` | 4 | `move-during-check` |
| `SuspensionWithoutPermit` | 2 | not run |
| `ResumableDeletion` | 7 | not run |
| `MoveNeverWidens` | 27 | `late-move` |
| `MoveNeverNarrows` | 8 | `late-move` |
| `UncomparedExpiries` | 24 | `late-move` |
| `ResumptionNeverWidens` | 8 | `late-move` |
| `OmittedActor` | 28 | `kill-two` |

Two first attempts missed their variant. `UnvalidatedTime` matters only if a check's later steps reach a node that does not time its rounds, so its
script resets the connections. `IgnoredCycle` passed a short `mixed` with two new tenants a second, so `parent-cycle` forms a cycle with a delayed move.
