# Narrowings that stray characters still made miss

Found by an independent model.

## How it showed

After `grant a user:3 editor`, `grant a 'user:3 ' viewer` exited with 0 and left the editor. So did an earlier expiry, for a link
and for a group's member. `delete 'folder '` exited with 0 and left the folder's documents accessible, if the folder had no grant.

## Cause

The test for [stray characters](stray-characters.md) skipped every grant and addition. It also took a document without a version
for unused, but a folder gets no record by being a parent.

## Fix

- A grant or addition with a stray id is refused if the ledger lacks it as given, and the clean id has a higher role or a later
  expiry. The client keeps only the hash of a link's token, so a new link with a stray token is refused unless it is an owner's
  without an expiry, which can narrow nothing.
- The trash or deletion of a stray document id without a record is always refused, as for an account.

`--exact-ids` confirms either. Refusing every grant with a stray id would have been simpler, but file names in Unicode NFD are
valid ids. For the same reason, a move into a stray parent without a record is still sent.

The cleaned id is now read only if the given one is unknown, so a real id no longer depends on the cleaned one's shard.

## Tests

`crates/cli/tests/commands/stray_ids.rs`. Both tests fail with release 0b3306c. Two older tests created such ids by the writes that
are now refused, and pass `--exact-ids` for that.

## Cost

A grant with a stray id takes one or two more reads, and a refusal two steps instead of one. Other ids cost nothing. An application
that deletes never-shared documents with such ids must confirm them.
