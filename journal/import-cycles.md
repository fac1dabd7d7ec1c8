# Import cycles

## Problem

Release 0.3.0 had 12 groups of files that import each other, and `902f1a09` had 24. That count follows `use` lines. It omits
re-exports, and a module's imports from its own parent. Following each re-export to its definition showed about 20 more.

## Causes and changes

| Cause | Example | Change |
| --- | --- | --- |
| A file defines a struct and also drives the steps that extend it | `write_pipeline.rs`, in a cycle of 10 files | The struct stays. `write_entry.rs`, `write_queue.rs` and `write_attempt.rs` drive it. |
| A file defines one part of a struct's state, and methods of the whole struct | `relays.rs`, `placement.rs`, `spare.rs` | The part gets its own file, such as `relay_queue.rs` or `failure_detector.rs`. |
| A helper or a constant lies beside its first user | `find_move`, `PEER_TIMEOUT`, `mix_bits` | It moves down, as into `write_bodies.rs`. |
| One type has two roles | `Node::Pool`, which only a root can be | `Root` is a type of its own, which removes three unreachable arms. |

The 24 are gone, as are all but two of the others.

## What remains

Both close only through a crate's re-exports.

- **The verifier's errors**, 5 files. `VerifyError::Fork` holds evidence, which holds certified heads, whose constructors return
  that error. Those constructors are the only ones, because the fields are private. Moving them away would open the fields to the
  crate, and so lose the guarantee that such a value was verified.
- **The state tree**, 12 files. A tree holds page handles, and a handle rebuilds a page of the oldest format with the tree's editor.
  A second page builder would end that, and would repeat the logic that decides a page's hash.

## Duplicates

A search for repeated runs of six lines found only signatures, derives and forwarding methods in the product. None was merged.
