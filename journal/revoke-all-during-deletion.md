# `revoke-all` reported no effect after it had revoked grants

Found by an independent model. Release 0.2.0 has it too.

If the document was deleted between the two passes, the call ended as `rejected`, which promises no effect, although the history held its revocations. No access was wrong.
The code passed that rejection through on purpose, and earlier checkers had exempted the case.

An unknown outcome would have made the caller repeat a call that can only be rejected. The call now succeeds, because a deleted document has no grant and never gets one.
A document that was deleted before the first fence is still rejected. `test_revoke_all_with_an_effect_is_not_rejected` failed without the fix. It cost nothing.
