# The dependency audit, and the time of CI

## The audit

RustSec's database is a Git repository, and some CI machines reach only package registries. A committed copy would go stale unnoticed.
So `.ci/run` takes a directory or downloads it, and otherwise says in its last line that it skipped the audit.

`cargo audit` 0.22.1 with the database at `4aa6f0f` (1,729 advisories) had four findings, the same in both lockfiles. `.cargo/audit.toml` accepts them, and any other fails CI.

| Crate | Finding | Why it stays |
| --- | --- | --- |
| protobuf 2.28 | RUSTSEC-2024-0437, a stack overflow in the parser | raft 0.7 needs this version. It parses only in its handler of `MsgPropose`, which no replica sends. |
| fxhash, chrono | unmaintained | raft and object_store depend on them. |
| humantime | unmaintained | It has no dependency and no known defect, and released commands accept its syntax. |

## The time

`.ci/run` took 1,203 s on 32 idle cores, against an aim of 900. It ran every step in sequence, and `cargo test` runs its binaries in sequence.
An earlier log, from a busy machine, showed where the time went:

| Step | Seconds | Change |
| --- | --- | --- |
| Python and Node | 324 | beside `cargo test` |
| broken variants | 207 | beside `cargo test` |
| linters, with a warm cache | 50 | beside `cargo test` |
| the simulator's tests | 85 | their 200 fixed seeds use all cores |
| the verifier's tests | 78 | their 256 random histories use 8 threads |
| the build, and all other Rust tests | 671 | none |

Below 8 cores the jobs still run in sequence, because they would starve each other's clusters.
`cargo nextest` would overlap the binaries too, but CI must run the README's command.

One run afterwards took 798 s and 96 minutes of CPU time, on 32 shared cores at a load average of 80 to 230. Its first 208 s built the workspace from built dependencies.
The linters and the broken variants started from an empty target directory, and `cargo test` ended last. All tests passed, but the linters stopped at a
formatting error in `fuzz/`. No run on an idle machine or with an empty cache was timed.
