# A replacement never ended if a log segment had no intact copy

Found by an independent model.

## How it showed

With the only copy of a segment deleted from a shared archive, or damaged there, `cluster replace` ended each time with its timeout: "node 6 is active (old log segments to copy: 1)".
The retired node kept running with its keys.

## Cause

The command waited until the successor lacked no segment, so that consecutive replacements cannot retire every copy.

## Fix

It also ends if all five members are active, and each lacks at least as many segments as the successor. It then warns, and says to keep the retired node's data.

Status has counts, not segments. If every member lacks the lost ones, the successor's count is theirs only when it has copied all others. It could end early only if each of the four peers also lacks
another segment. Even then the successor is active only if three peers hold each segment that it lacks, or none does.

## Test

`replacement_ends_and_keeps_the_retired_data_if_no_member_has_a_segment` in `crates/cli/tests/commands/lost_segment.rs`; its steps ended with the timeout before the fix.

## Limits

With a lost segment and a member down, the command still waits, because that member may hold the segment.
