# Thirteen contradictions in the manual of 0.2.0

Found by an independent model that listed the manual's promises. For each, the question was whether the product or the text was wrong.

| The two statements | Verdict |
| --- | --- |
| Clients never trust the carrying node, but R4 uses a greeting's unsigned sizes. | Consistent within the fault model: the client takes the smaller of those sizes and another member's signed ones. The protocol page states what two stolen keys can do. A client of format 1 cannot be changed, and the compatibility page says what it trusts. |
| Restored disks fence the shards, make the cell wait, or let it certify old state. | The backup guide was wrong. The cell waits, or after a reboot certifies until a client fences it. |
| A `Fork` makes the nodes fence, but not after a restore. | The client guide lacked the exception. |
| Saved proofs stay valid, but the changelog says to save some again. | Those are checks of format 1 whose last step contradicts their decision. Accepting them would be a wrong answer, so the compatibility page names them. |
| More than 16 ancestors are refused, and admitted. | The limits page was wrong. No shard sees a whole chain, so a longer one can arise, and it denies. |
| The agent refuses what it would not act on, but AuthZEN ignores `context`. | AuthZEN requires that. The page names the exception and `partial_failure`. |
| An unknown outcome exits with 3, and with 4. | The product hid the unknown outcome; see [late-failures.md](late-failures.md). |
| Only a write's expiry uses a clock. | Grant expiry, TLS certificates and the lease for hints do too. No certificate does. |
| An account's deletion always needs every cell, or only with the filter. | Only with the filter. The README was wrong. |
| Any backup of an app server is safe, but two cluster changes stop a restored server. | Both fail its calls, and allow nothing. The restore guide names the steps. |
| No switch weakens a promise, but `vouch`, `restore --yes` and `--no-fork-report` exist. | They act only beyond the fault model, and change no verification. The protocol page says so. |
| Cells do not compare clocks, but do during a move. | The write rules lacked the exception. |
| The agent's callers cannot exhaust its memory, but three calls are unbounded. | The changelog was wrong, and the product missed its stated bounds. |
