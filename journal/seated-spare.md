# A voter that ran as a spare blocked healing

An independent model deleted the directory of a promoted spare's identity, and restarted it. The host ran as a ready spare with its next identity,
while the earlier one held the seat. The policy preferred it for its zone at every heartbeat, the roster rejected it, and the cell kept four voters
beside another ready spare.

**Fix.** A host with a seat counts neither as a ready spare nor against the claims of empty ones. It becomes an ordinary spare once another has taken
its seat. Without another, the status shows that no spare is ready. Letting it succeed itself would change a rule of the state machine.

**Test.** `voter_that_returns_with_only_its_later_identities_is_replaced` in `member_changes.rs`. The fix has no cost.
