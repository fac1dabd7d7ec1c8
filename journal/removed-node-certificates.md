# Removed nodes kept their connections and got credentials

[newer-learner-list.md](newer-learner-list.md) replaces the rule for a `learners` file that is newer than the manifest.

Found by independent models, by reading.

## How it showed

A member kept a peer connection of a retired member or a removed learner open for good. A client refused a retired member, but sent its credential
to a removed learner that answered at a seed, although its `learners` file showed the removal.

## Cause

A node's TLS certificate stays valid. Only the core ignored such a peer's frames, and the client compared a node's id only with the manifest.

## Fix

Every 2 s, a node closes the peer connections of removed learners, and of retired members that vote in none of its shards. Refusing them at the handshake
was rejected. A retired member learns of its retirement from the answer to its ping, and a member that this node does not know yet looks like a removed learner until
its first frame has brought the manifest. Transfers were refused already.

A client sends no credential to a node whose id is at most the highest in its `learners` file, and is neither in that list nor in its manifest. It reads
the file again each second, before the credential, so that a rotation after a removal does not reach the removed learner.

## Tests

`crates/cli/tests/commands/removed_nodes.rs`. Both tests failed without the fix.

## Cost and limits

No format or wire change. A removed node that keeps running reconnects every 2 s, and the core ignores its frames meanwhile. A client whose `learners` file
is newer than its manifest also refuses the members that joined in between, until another node has given it the manifest. A client with two old files
sees what it saw before the removal, and still sends its credential.
