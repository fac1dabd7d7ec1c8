# An audit without `--state` trusted the segments that a failed audit had verified

Suspected by an independent model from the code, and then reproduced. An `audit --archive` failed after it had verified two segments. One of them was then altered,
and the next `audit --archive` exited with 0. Only `--state` is documented to skip what an earlier audit has read.

## Cause and fix

A failed audit keeps its default state directory, so that it resumes. Its checkpoints have no age limit, and hold the archive's verified position beside the replayed state.
The replayed state stays valid, because it is tied to certified roots. The archive can change at any time, so an audit without `--state` now discards that position and hashes every segment again.

An age limit was rejected by reasoning: it would depend on the host's clock, and still miss a change within the limit.

## Test

`audit_without_state_verifies_the_segments_of_a_failed_audit_again` in `crates/cli/tests/commands/audit_archive.rs` failed before the fix. It also shows that the replay still resumes.

## Cost

A repeated audit without `--state` reads the whole archive again. `AuditOptions` has a new field, `skips_verified_segments`. No format or protocol changes.
