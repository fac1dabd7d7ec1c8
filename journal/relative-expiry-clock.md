# A fast clock prolonged a relative expiry

The correction now uses the [earliest signer's time](relative-expiry-signers.md).

Found by an independent model.

## How it showed

On a host whose clock was one hour fast, `--expires 1s` and `"expires_at": "0s"` stored an expiry one hour ahead, without a warning.
The manual says that a fast clock only ends access early.

## Cause

The duration was added to the host's clock alone.

## Fix

The CLI and the agent mark such changes with `WriteRequest::with_relative_expiries`. The client reads the signers' time on the write's
shard first, moves those expiries back by its own clock's lead, and raises the usual alert. A slow clock is not corrected, because it
only ends access early. The receipt's timestamp would cost no read, but it arrives after the grant is in force.

## Test

`test_fast_clock_of_a_writer_does_not_prolong_a_relative_expiry` covers grants and members in the CLI and in the agent. Release
0b3306c stores an expiry 30 days ahead.

## Cost

One more round trip for a write with a relative expiry. Its node then [times its rounds](signers-time.md) from that write on, and not
from the first check of the entry.
