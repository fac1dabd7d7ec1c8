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

## The first overlap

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

## One pool for all tests

CI then grew to 32 minutes on 32 cores. The 297 Python tests ran in sequence, and each Rust test program waited for the slowest test of the one before.

| Option | Result |
| --- | --- |
| `cargo nextest` beside `pytest-xdist` | Not built. Two schedulers need a shared semaphore for one cap, neither isolates ports, and CI would no longer call the README's command. |
| Concurrent `cargo test --test NAME`, with a semaphore in the cluster helpers | Not built. A test with two clusters can deadlock, and a child that another test's thread has forked holds copies of listeners and locks until its `exec`. |
| A loopback address for each cluster | Not built. The released fixtures fix `127.0.0.1`, and so do many assertions. |
| **`tests/run`: `cargo test` with a target runner that records each program, and one pool of processes** | Built. It runs exactly the programs of `cargo test`, in Cargo's directory and environment. |

- The cap is one job for each core. A job is one test, or the Python tests of a module that share a cluster.
- Each job has network and process namespaces. No port can race, a leaked node dies with its test, and the job's CPU time includes its detached nodes.
  Without namespaces, and under plain `cargo test`, the reservations of port blocks still apply.
- Each job has its own session. With autogroups, Linux divides CPU time among sessions, so a detached node would otherwise get as much as all other tests together.
- The six scenarios with a slow node run last, on 8 CPUs each. They use up to 4.3.
- The simulator's tests use every core, so they run at the lowest priority. Giving that to the fleet simulator's single-threaded tests too made them the tail: 550 s for 154 s of CPU time.
- `random_seeds_find_the_variants_that_need_few_steps` took 380 s of CPU time on one thread. Each of its 19 variants now has a thread, with the same seeds; three take over 65 s.
- No compiler runs beside the tests. The workspace is built once, and the broken variants' three crates once more; Clippy checks it twice. Those run concurrently, below the priority of the main build.

Other work kept the host at a load average of 60 to 260, so CPU seconds say more than wall times:

| Step | CPU s | Wall s | Least on 32 cores |
| --- | --- | --- | --- |
| builds, linters and installers from an empty target directory, on 23 shared cores | 5,840 | 720 | 183 |
| 2,396 tests in 2,035 jobs, on 23 shared cores | 7,405 | 1,064 | 231 |
| a later `.ci/run` of 2,447 tests with built dependencies, on 23 shared cores | 11,550 | 1,238 | 361 |
| `.ci/run` of 2,461 tests on 32 cores, with some other load | 7,154 in tests | 866: 350 for builds, 516 for tests | |

Of the tests' CPU time, Python took 1,794 s, the command's tests 1,669, the fault scenarios 1,405, the simulator 1,026 and the fleet simulator about 850.

### One failure under load

`test_current_disks_return_to_a_fenced_cell` failed once, with 14 jobs on 7 cores at a load average of 260: after 120 s, `cluster up` still saw all nodes as `catching_up`.
Its logs were lost, so a failed Python test now prints them. It passed in the next 9 runs. In that state the cell appends 196,608 padding leaves,
so slow progress is the likely cause. The test is unchanged.
