# One evaluator, and equal reads of a call

## Problem

`Check`, `MembershipCheck` and the rules of saved checks each had a loop over their own records. `Check` also predicted ancestors, selected filter shards
and guessed which reads to repeat, all in the trusted code. [Nested groups and blocks](design-hierarchies.md) would have entered each of them, and a
[gateway](design-gateways.md) could use none, because they took only proven reads.

A batch also read and evaluated a folder's groups for each of its documents. One user's 10,000 checks below 256 groups timed out.

## Decision

| Part | Trusted | Job |
| --- | --- | --- |
| `evaluate_check` | yes | A pure function of a query, a time and a lookup of `ReadResult<Proof>`. It returns the missing reads, the decision and its paths, whose witnesses each have a start leaf. |
| `CheckDriver` | yes | Holds the newest proven result of each read, and applies the interval rule. It is safe for any reads in any order. |
| `file/check_steps.rs` | yes | The reads of each step of a saved check. |
| the `planner` crate | no | Which reads to send, repeat or predict; the tables of hints; the filter cache's policy. |

A membership check is a query whose subject is the group. It now uses the client's one loop of checks too.

- **One generic struct, no trait.** A trait for records would have repeated a dozen accessors. `ProvenRead` is an `Arc` of `ReadResult<Certified>`, so checks share results without copies.
- **A saved check keeps its own step rule.** Its file holds proofs but not their reads, so the verifier must derive the very reads that the writer chose. I had planned to run the planner there,
  which would have frozen it. One rule is impure: a file reads the time for an expiring membership even after that group has stopped mattering. `require_group_time` keeps that.
- **The nodes' hints do not use the evaluator.** They had [just been tuned](server-cpu.md) to skip most records, and know only a principal's position. A test runs the evaluator over unproven records, as a gateway will.

The verifier went from 5,952 lines to 5,859, and to 6,121 with the [curve tables](client-cpu.md) and their tests. So the trusted code has not shrunk in all. The planner has about 590.
The compact codec, 1,470 lines of `protocol`, decides nothing and could leave the trusted crates next.

Steps and reads changed in three cases:

| Case | Before | Now |
| --- | --- | --- |
| The cached filter is outdated | the whole first step again | only the mark, and only for an allow |
| An expiring membership of a group that no longer matters | a step for the time | none |
| `is_member`, expired by the client's clock | one step | two, like any check, so that a fast clock raises its alert |

## Checks of the rewrite

- The exhaustive interleavings, the step counts and the broken variants of the verifier and the simulator pass with their assertions unchanged.
- `random_graphs.rs` compares checks with a naive model. One test moves the single missing edge around a path of eight, and finds six broken variants.
- Once, I recorded 30,000 saved checks with the verifier of ab8da137 and with the new one, on random graphs with writes between the reads, 5,000 of them by the rules of version 1.
  Every step had the same reads, and every result was equal. The comparison ignored the difference between the reasons `expired` and `no_grant`, which no file holds.
- My first model was wrong, not the code: it refused `trashed` if the chain above the trashed folder was a cycle at that instant. A status needs only the links below its source.

An independent model compared the evaluator, the driver and the sharing of results with 0.3.0, by reading, and **found no allow that breaks R4, R5 or the expiry rule**. It did not review `file/check_steps.rs`.
Results are indexed by their own reads, the client computes their shards, and a shared result advances the clocks before it is used. A late check of a batch can miss a revocation that was acknowledged
after the call began, which 0.3.0 might have read. R4 permits that.

The planner is untrusted only in its selection of reads. `PlannedCheck` builds the query, and forwards the results, the client's time and the decision. It also holds buckets of earlier calls, and the driver does not verify
that a nonce is of this call. Today those buckets reach only `derive_absent_mark`. A driver that the client owns, and that rejects older nonces, would enforce this.

## Equal reads

A round sorts its reads, and sends equal ones once. A call also keeps up to 8 MiB of the ancestors and memberships of principals that it checks more than once. They answer the missing reads of its later checks. Each result carries what the client knew
before its nonce, so the interval rule needs no change. Accounts are read once in each round, because an older read would often be early.

One user's 10,000 checks in one folder, through the agent; one run each on three busy cores, and the new build without LTO:

| Groups | 0.3.0: CPU s of agent and nodes | Now |
| --- | --- | --- |
| 1 | 0.56 | 0.27 |
| 50 | 2.68 | 0.40 |
| 256 | 5.62, and 38% timed out | 0.81 |

The first version kept the results of every principal, and the key of every group in every result. Both counted in the budget, so 256 users below 16 folders with 256 groups had their checks restarted:
7,700 to 10,900 bytes for each, against 5,900 in 0.3.0. Now only a shared result caches its groups' keys, and that batch takes 5,440. In twelve shapes of folders and groups, single checks had exactly the bytes and requests of 0.3.0.

Each check still looks up 256 shared memberships. I did not build one store of results for the whole call: a check could then not be restarted alone, and another check's reads could replace its records without end.

**A direct viewer beside 256 editor groups still reads them all.** Its result states the highest role, which each of them can change. Groups at or below the direct role were skipped already.
The rest needs `--decision-only`, and a read without the document's group grants.

## One budget

Single checks had a semaphore and a table of sizes of their own. They now use the batches' code, with separate pools and an allowance, which keeps the two fixes of
[agent-common-bounds.md](agent-common-bounds.md): a small check never waits, and a known ancestor counts by its size. The allowance rose from 256 to 320 KiB, for the batches' slack on each ancestor.
Large checks that wait now retry like batches, and no longer in order of arrival. With common pools, large checks that wait for a stopped cell would have delayed batches.
