# A stored write could undo a revocation after a recovery

## Problem

A `Write` names its base by a size, and a recovery or a restore reuses sizes. A program stored a grant on base 50, the log returned to 10, and a revocation got index 35. Once the log had 50 leaves again, the stored grant
passed for one that had seen the revocation.

## Options

| Option | Verdict |
| --- | --- |
| The shard rejects bases above its generation's first index | The lost history can have any length, so that rejects every later write too. |
| [A generation in each write](design-recovery.md) | It changes every leaf, every verifier and the state machine, for an interface that only Rust programs have. |
| Store the base's epoch, and refuse after five more | Five replacements would refuse valid writes. A link that only lost hosts knew makes a recovery look like four. |
| **Store the base's head, and prove it if the epoch has changed** | Chosen. |

`WriteRequest::from_write(write, base_head)` replaces `From<Write>`, so a program that stores only the `Write` no longer compiles. In the head's own epoch, the write costs nothing more than a head of the last second.
In a later one, the client fetches a head and the root at the base's size, and reports `stale_base` without sending if that differs. A node refuses a request with an older manifest, so a write in progress
is stopped by a look at the manifest before each send. `import` passes its newest head.

A write whose base the client chooses needs none of this. Its caller still waits, so it may follow a concurrent revocation anyway.

## Tests

`crates/cli/tests/commands/stored_writes.rs`. The simulators and the fault test choose arbitrary bases, through the hidden `from_write_unchecked`, so they do not cover this.
