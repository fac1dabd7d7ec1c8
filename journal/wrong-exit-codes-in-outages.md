# Two commands exited with 3 although their result was known

Found by an independent model that ran every reproduction with and without its trigger. Neither changed any data.
The three tests of `tests/python/test_outage_exit_codes.py` failed before the fixes.

## A repeated `add-cell --cells`

With a cell down, it called a finished move unfinished. Release 0.2.0 exits with 0.
`finish_move` [installed the current manifest again](undurable-manifests.md) on every cell before it read the phase.

Reading the phase first would have been too little, because `cluster status` recommends this command for nodes with an older manifest.
Without a move, the command now offers the manifest to each cell for up to 10 s. If fewer than three members then answer, it skips that cell
with a warning. A cell that answers but does not save the manifest still fails the command, whose message no longer mentions an unfinished move.

It costs 10 s for each stopped cell. Exit code 0 no longer implies that a stopped cell has the manifest; `cluster status` shows that once it runs.

## A revoked credential after a restore

With the earlier manifest it got `unavailable` instead of `unauthorized`, as in release 0.2.0.
A restore gives each address a new node id, so the client's handshakes fail, and it searches for a newer manifest.
The nodes refuse a revoked credential that manifest. The search discarded the refusal, and the call reported the failed handshake.

The client now keeps the refusal with the credential. A call that times out without a connection to its cell reports it.
A manifest from a search, a new connection or another credential clears it. The search always sent the credential to these nodes,
after verifying their certificates, so no further node gets it.

The call still takes its whole timeout, because one node's refusal is no proof and another may yet answer.
A faulty node can turn `unavailable` into `unauthorized` while a cell is unreachable. A write that was sent keeps its unknown outcome.
