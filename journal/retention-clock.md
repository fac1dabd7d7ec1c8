# The clock by which hashes expire

## Problem

A hashes file was removed once the system clock was 35 days past its segment's seal. With clocks 40 days ahead for 35 s, nodes removed
the hashes of new segments, and an archive outage then stopped restores. A clock that is behind at a seal has the same effect later.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| The median of the members' clocks | One bad time server moves all five. |
| The newest leaf's timestamp | One write during the jump moves it. |
| Pause removals after a jump that the process saw | A restart forgets it, and a jump often comes with a reboot. |
| Keep each file for 35 days of uptime after it was written | A rebuilt node would hold 70 days: 2.3 TB instead of 1.13 TB. |
| Slew a stored clock toward the system clock | A lasting jump still removes files early, by the slew rate. |
| A stored clock that never follows | Every downtime is kept forever, and so is a wrong first reading. |
| **A stored clock that follows a difference after one horizon** | Chosen. |

Seals take the later of the two clocks and removals the earlier. The backfill still uses the system clock: with the retention clock, an
upgraded idle node would fetch hashes that it had rightly removed.

One case remains. A node without a stored clock and without a sealed segment takes the system clock as it is. If that is ahead, the node
does not backfill the hashes that look old until the clock is right again.
