# A voter's gateway sent credentials to a removed node

An independent model stopped two voters of cell 0, replaced three of cell 1, and listened on the removed voters' addresses with their
certificates. After the restart, the two voters' gateways forwarded clients' credentials there.

**Cause.** A dedicated gateway polled each cell's manifest and roster. A voter's gateway had one best-effort broadcast, and no removals.

**Fix.** Both use `gateway/membership.rs`. Before it forwards anything, a gateway asks all members of the other cells for their manifest.
One member would not do, because the choice may fall on a removed one. It then polls one cell a second. A node passes on its own cell's roster,
which [now has every cell's removals](removals-hold.md). A gateway also refuses a removed host that its manifest still lists as a member.

**Cost.** After a start, forwarded calls wait for up to 1 s if a member of another cell hangs. Each node keeps a connection to every other cell, and
sends two queries a second. A cluster of one cell sends none. A gateway that reaches no current node still cannot know of a removal.

**Test.** `gateway_of_a_restarted_voter_sends_no_credential_to_a_removed_voter_of_another_cell` in `removed_nodes.rs`.

## A regression

The polls counted in `request_seconds` as reads, so an idle cluster showed ten a second, and `test_first_call_and_readiness_share_one_certificate` failed now and then.
Answers with a manifest or a roster no longer count there.
