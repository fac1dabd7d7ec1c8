# A group member's grants outlasted `revoke-all --require-role`

Found by an independent model.

## How it showed

Ann and Bob were owners through one group. Bob kept granting with a required role while Ann ran `revoke-all --require-role owner`. In a third of the rounds it returned `kept: [user:cay]`, and guests or Bob stayed owners.

## Cause

Each write of the call [checks the actor](required-roles.md#checks), so the group's grant went last. Nothing was listed after it, and Bob had his role until then.

## Fix

Up to two passes follow that revocation, as many as the plain command makes. The actor has no role by then, so their writes carry the check of the preceding leaf, with its expiry, on a base just after that leaf.
A block of the actor on the document makes them stale, and any other loss of the role has the usual 650 ms. If the ledger rejects one, the actor is checked anew, and without the role the outcome is unknown. `kept` comes from the last listing.

| Rejected by reasoning | Why |
| --- | --- |
| Making the last revocation conditional on the listed version | A member who keeps granting starves it, and so keeps the access that is to end. |
| Failing if a last listing has an entry | The actor could not repeat the command. |
| Unchecked last passes | That is the earlier fault: a write applied 3 s after the actor's block had returned. |
| A temporary grant to the actor | It would outlast the actor's removal from the group. |

## Tests

The last two of `crates/client/tests/engine/revoke_all.rs`.

## Cost

One more listing. If it finds entries, about ten round trips must fit in 400 ms; otherwise another owner must repeat the command.
