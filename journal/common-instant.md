# An allow rests on one instant

## Problem
A check read the document and the account in parallel, and validated only the document against a
membership ([group-checks.md](group-checks.md)). A review delayed the document's read, deleted the
account and then granted `anyone`: the check allowed a user who never had access. It also revoked a
direct grant between the steps of a group check: step 2 proved the revocation, and the check allowed
from step 1. `is_member` had the first fault too. Listings did not, because they read the accounts
after the entries and a deletion is final.

## Options
Only the last was built. The other step counts are derived from the rules.

| option | direct allow | group allow on a hot document | defect |
| --- | --- | --- | --- |
| always read the account after the document | 2 | 2 to 4 | doubles the common check; unsafe once a suspension can be lifted |
| trust reads that share a nonce or a certificate | 1 | 2 | unsafe: each shard's head may be from another instant after the nonce |
| repeat all reads until no version changes | 2 | unbounded | starves on a hot document |
| intervals, validating only the newest document | 1 or 2 | 3 or 4 | a step more than before for a client with current heads |
| **intervals, where the replaced document may validate the same role** | 1 or 2 | 2 to 4 | one more account read in a group check |

## Decision
Each record has an interval from its start leaf to its read. An allow needs every start to precede
every read (`crates/verifier/src/interval.rs`). Nothing in that rule is particular to accounts or
groups, so a chain of parents or a resumable suspension is one more record in the set.

Deciding on the newest document looked certain to starve, since each new state needs a later read of
the account. It does not, because that step need not read the document again.

| steps, before → after | current heads | heads after step 1 (restore) | no heads |
| --- | --- | --- | --- |
| direct grant | 1 → 1 | 1 → 2 | 1 → 2 |
| direct grant, document written in every step | 1 → 2 | 1 → 2 | 1 → 2 |
| group | 2 → 2 | 2 → 2 | 3 → 3 |
| group, document written in every step | 2 → 2 | 3 → 3 | 4 → 4 |

## Cost
Three alternating runs on a shared, loaded machine, with `--nodes 5 --records 200000 --write-rate 3000`.
With one cell, a step is one request. Before is the release build of 3582383 and after is a debug build,
so only counts are compared. The slower client also has older heads, which overstates the first row.

| | before | after |
| --- | --- | --- |
| requests for each check, `checks --concurrency 1 --duration 5s` | 1.05, 1.05, 1.05 | 1.17, 1.19, 1.25 |
| requests for each restore, `herd --clients 300 --arrival-window 6s --no-fault` | 2.01, 2.01, 2.01 | 2.00, 2.02, 2.02 |
| response kB for each restore | 121, 121, 120 | 130, 130, 130 |

The benchmark checks and writes the same hot documents, and any write moves a document's start leaf.
A start index on each grant and on the status, as members have, would return those checks to one step.
It changes the state format and was not tried.

The decision alone, at `opt-level` 3 and without proof verification, took 451 to 509 ns for a direct
grant and takes 461 to 571 ns (medians of three runs). A group check went from about 0.8 to 1.1 µs.

## Tests
`interleavings.rs` runs every assignment of times to the reads of every step, with four sources of
heads. It covers all 2,560 combinations of three writes, an initial state and a placement on shards,
and random histories of five writes with two groups. It caught each of six rules that were broken on
purpose. Its first oracle was wrong: it demanded an instant at the reported *size*. An account may be
deleted between its own read and a later read of an unchanged document, so the instant belongs to the
reported *version*.

The older helper `run_check` delivers each read before it sends the next, so it undercounts steps.
The step table above comes from a helper that sends a step's reads together.

Once, 2,000 saved checks under random writes were recorded with each version's rules. The Rust and
Python verifiers agreed on all 4,000, and both refused the same 142 files of version 1 as contradicted.

## Review of a restore's allow without a version

A model that did not write it found no fault by reading. Only the comparison of the membership with the document's version is skipped. The grant, the account and
the membership still pass the interval rule, which is all that R4 asks. The fault test checks such an allow against the same states as any other.
