# The signers' time

## Problem
A restored host's clock may be days behind, so it cannot judge an expiry alone. An expiry must hold if the client's clock or one signer's is right.
A ledger without expiries must pay nothing, a restore should take no further trip, and older clients must still get certificates that they can verify.

## Options
Only the last was built. The figures of the others are computed.

| Option | Defect |
| --- | --- |
| The timestamp of the shard's newest leaf | An idle shard's is arbitrarily old, and it is one leader's statement. |
| The state machine removes expired entries | It needs a leaf for each expiry, and a lagging leader allows meanwhile. |
| The coordinator proposes a time, and signers refuse one that is before their clock | Every read then depends on clocks, and the tolerance lets an expired grant through. |
| A second signature over the time | 216 bytes and three verifications for each certificate: 21 instead of 12 in a restore. Nodes would also have to inspect each answer to omit it. |
| The time in every statement | Older clients cannot verify it, and every ledger pays for it. |
| **The time in the statements of timed rounds** | While older and newer clients share a node, their batches take a round each. |

## Which rounds are timed
A node could look for expiries before the round, but that reads each record twice, on ledgers without any too. Instead a check that meets an expiry under a plain
certificate asks for the time in one more step, and that node times all later rounds of current clients. So each node start costs the first such checks one step.

## Costs elsewhere
- A timed certificate is 24 bytes longer in a file. On the wire it takes one byte for its flag and a `Var` for each time: 19 bytes in a connection's first response, and then 4 to 10.
- Once a node times its rounds, **every** head file, cursor and saved check of a current client holds timed certificates, also for documents without an expiry. An older program
  refuses those files by their format version. Timing only the requests that read an access would avoid that for cursors, but would split most batches into two rounds.

## Wrong guesses
- We meant a saved check to record the client's clock. No signature covers it, so anyone could have turned a saved allow into a valid denial. The file now decides by the signers alone,
  and the client saves none if its own clock disagrees.
- The first tests of the agent shared a cluster with those of the independent verifier, whose plain proofs then became timed. That is how we found the second cost.
