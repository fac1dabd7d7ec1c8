# A replacement never ended while another member had a damaged file

Found by an independent model. Release 0.2.0 has it too.

## How it showed

Two members had a damaged `signing.key`, for which the runbook says to replace them. The first successor became active, but the command waited for the other damaged member until its timeout.

## Cause

Before it stops the retired node, the command waits until every member that answers is active and in the new epoch. A member with a damaged file stays `backfilling`.

## Fix

A peer that is `backfilling` and lacks no segment counts as down, which never blocked the command. The reasons for the wait still hold:

- Every member that answers, including that peer, must be in the new epoch.
- The successor and three other members must be active.
- The successor must have every segment, unless all five are active and lack as many. A peer that still copies segments is awaited.

## Test

`two_members_with_a_damaged_key_are_replaced` in `crates/cli/tests/commands/member_changes.rs` ended with the timeout before the fix.

## Cost and what remains

The command no longer waits for one peer that is still verifying its files. It still waits if a damaged peer also lacks a segment.
By reading, the last step of `add-cell` waits likewise for a new member with a damaged file. That wait is unchanged, because that step deletes the source's copy.
