# Source members that returned to 0.2.0 blocked a handover

Replaced by [format-5](format-5.md), which ends the support for programs before release 0.3.0.

Found by an independent model. It was a regression from the [comparison of roots](diverged-source.md).

## How it showed

Three source members returned to release 0.2.0 during the copy. The handover was signed, and the moved shards were unavailable until the new cell restarted.

## Cause

A new member ignored the plain statement of every member that had ever sent a log root, and 0.2.0 sends no other statement.

## Fix

It forgets such a member after more than 16 consecutive reports without roots. One such report is not enough, because the roots have a frame of their own, which may be lost.

## Tests

`only_consecutive_reports_without_a_root_remove_a_sender` covers the rule, since CI has no program of release 0.2.0. The tester's script with real downgrades now ends the move.

## Cost

A member whose roots are lost 17 times in a row, while its reports arrive, counts as one of release 0.2.0 until its next root.
