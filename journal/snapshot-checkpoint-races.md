# Checkpoints beside a snapshot

## How it showed

Found by an independent model, on real processes.

- After an upgrade, a lagging node logged `installed a snapshot` and then saved its old state again. Its next start counted the
  disk as damaged, which stopped a cell with a zone down.
- A node that was killed during a snapshot discarded its intact state at the next start.

## Cause

The installation published the new version before it replaced the state machine. The page packer held the old machine in
between, and published that machine's version afterward.

A checkpoint stored the state's head with the log's current size. A snapshot extends the log across a gap before it replaces
the state, so the old head's last segment then counted as sealed, although it was partial.

## Fix

- The installation removes the old machine first, so nothing can publish an older version.
- A checkpoint stores the size and root of its own head. A start opens the log at that head, also if an earlier release stored
  a longer one.
- The old machine is dropped once the log has advanced. Otherwise a snapshot that failed after that step would let entries and
  checkpoints continue inside the gap. The shard takes another snapshot instead.

Holding the store's lock from the advance to the installation was not built. It would not help after a failed snapshot, nor with
a checkpoint that an earlier release has written.

The first version shortened the log at a start, and left an earlier release's checkpoint as it was. By reading, that release would
have reset the shard after a downgrade before the next checkpoint. A start now rewrites such a checkpoint first, which
`checkpoint_of_an_earlier_release_with_a_longer_log_is_shortened_with_that_log` shows.

## Tests

`page_packing_never_publishes_the_version_that_a_snapshot_replaced` and
`checkpoint_between_the_advance_of_the_log_and_the_installation_survives_a_restart` failed before the fix. The first needs a race
to fail, and none to pass.

## Cost

None in format or speed.
