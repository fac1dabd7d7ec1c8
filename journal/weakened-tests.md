# Tests that were weakened or deleted

## Problem

A review found a fleet test that had lost its assertion when it failed. So a model compared every test of `3582383`, and of
each of the 112 commits up to `dddd2cd`, with the tests of `dddd2cd`.

A script listed the test names that disappeared in each commit: 73, while the total rose from 706 to 1,027. A second one printed
each hunk of a test, checker, fuzz target, alert test or CI script that removed an assertion, a number or a comparison, and each
added `continue`, early return or filter. The messages of the simulator's property checks were compared too. An input that became
easier without any of these signs would be missed. The fleet simulator, the connector and fairness tests and the simulator's
exemption for clocks were reviewed separately.

## Restored

| Commit | Change | What it hid | What stands now |
| --- | --- | --- | --- |
| `7a2b763` | The virtual herd's bound rose from 20,000 to 23,000 signatures. | Most rounds now took two trips, but their spacing was still bounded by one. | 20,000, after the fix below. |
| `d66ffd9` | With `WritesNeverExpire`, any violation could precede the expected `WriteDeadline`. | Nothing was found. The exact oracle of `ae42979` reports most such writes earlier, as `LateWrite`. | The first violation other than `LateWrite` must be `WriteDeadline`. |
| `23f7e68` | While a shard was quiet, the fault test skipped every call of its unpinned clients, on all shards. | Nothing was found. Their probes, the reason for it, ended with `2f23906`. | They skip only calls on that shard, as pinned clients do. |
| `0c3dc6f`, `a297f1b` | The tampering proxy sent an empty greeting and only Borsh frames. | No real client met an altered compact frame, greeting, hint or follow-up. No wrong answer was found. | Three [scenarios](../docs/internals/testing.md#fault-test). Two were run against a broken client, and failed: without the greeting's signature check, and without the check for trailing bytes. |
| `c89ae8d` | `move_to_a_faster_coordinator_repeats_no_request` was deleted. | The rotation closed the connection in use, and repeated its requests. | An expired connection first becomes the spare: `rotation_to_another_node_repeats_no_request`. |
| `c89ae8d` | The test of leaving an unreachable node in 110 ms gave way to one that waits 500 ms. | Nothing, if the node's peers report it. Otherwise see the next table. | `first_request_leaves_a_node_that_is_down_within_110_ms` |
| `2f23906` | `dropped_segments_count_as_retransmissions` was deleted, and the new source of the counts had no test. | On Linux 7.3 `procfs` fails on `/proc/net/snmp`, and the error was discarded. The window saw no loss. | The node parses the TCP lines itself, and logs a failure. A test reads the running kernel's count of sent segments. None drops a real one. |
| `2f23906` | Tests of an oversized request, the cost of large writes and whole batches were deleted. | Nothing. | `crates/service/tests/session/batches.rs` |
| `2f23906` | Three tests of the window were deleted: no growth without a queue, a start with timeouts, tiny maximums. One got easier inputs: 200 ms for 300, and loss at 10 ms for 30. | The window recovers from the old inputs too, and is allowed 50 s for it. Its tolerance of delay under loss had fallen from 20 to 15 ms. | 20 ms, and five tests in `window.rs`. |
| before `3582383` | The RFC 6962, S3 and etcd tests passed without their data or program. | A run that tested nothing looked like a success. | They are ignored with a reason, fail without their requirement, and run in `.ci/run`. |

## Deleted with a behavior that users need

`c89ae8d` deleted these with the hedges and probes. Each was rewritten for the engine's harness, and **failed** on the client of
`dddd2cd`. They need a client that leaves a slow node, and are back in `crates/client/tests/engine/slow_nodes.rs` with [that design](slow-nodes.md).
All three pass. The overtaken read has a limit of 105 ms, not 15. The third test's node sends a greeting with shares, because only such a node promises a first frame.

| Test | Old limit | Result |
| --- | --- | --- |
| `running_client_finds_the_fastest_coordinator` | leaves the slow node | It stays for all 30 s on a node that answers after 300 ms. |
| `late_read_leaves_a_responsive_node_only_when_a_later_request_overtakes_it` | 15 ms after it is overtaken | With notices, the read stays for all 3 s. |
| `first_request_leaves_an_unreachable_node_without_the_slow_delay` | 110 ms | 1,497 ms, if only this client's link fails. |

## Changed with the design, and left

| Commit | Change | Why it stays |
| --- | --- | --- |
| `7a2b763` | Five tests of closed rounds and signed floors were deleted. | R1 and R3 forbid both designs, which are now broken variants that must fail. |
| `23f7e68` | Calls on a quiet shard, and restores, are skipped. | A certificate would acknowledge the write that the scenario needs unacknowledged. Only scenarios that this commit added do so. |
| `5b2b815` | An allow's account need not be active at the reported version, and the step limit counts one more kind of change. | R4 is still checked in full. [The entry](grant-indexes.md) gives both reasons. |
| `8ba654f`, `0c3dc6f` | Checks fell from 4 in 5 of the simulator's reads to 3 in 8, and the observer sees a check's decision instead of its reads. | Restores, which check every document, and plain reads took their share. Every property check has a successor. |
| `0c3dc6f` | The count of 12 messages for an entry excludes size reports. | The test also requires that a report causes no frame. |
| `2e7d4c1` | The credits of all connections rose from 2 windows to 8. | The assertions are still equalities. |
| `28c533a` | An unwritable manifest file no longer fails a flush. | The head file holds the manifest too. |
| `2f23906`, `c89ae8d`, `2d14254` | The other tests of hedges, the client's throttle and the node's budgets were deleted. A job now leaves an overloaded node after five retries, even if that node answers others. | Their mechanisms are gone. The tests of credits and admission cover class shares, cancellation, stalled shards and the pacing of bulk work. |

The other deleted names were renamed, moved, replaced by a test of a stricter rule, or removed with their code.

## The herd's signatures

One second of one coordinator's share of the instant herd, in virtual time, with a zone down and a round trip of 2 ms:

| Upper bound of the spacing, besides 3 ms | Signatures of nine coordinators | p50 | p99 |
| --- | --- | --- | --- |
| the reply delay | 22,905 | 4.85 ms | 5.85 ms |
| **the reply delay times the last round's trips** | 15,300 | 5.35 ms | 6.85 ms |

The bound exists so that the wait for a round does not exceed the round itself, and that still holds. It changes nothing for a
lone client, after a round of one trip, or at a load whose spacing is below one round trip. It was not measured on real processes.

## A second model's review of the replacements

A model that wrote none of these changes read every removed line of a test or checker between `dddd2cd` and `651ac95`.

| Change | Verdict | What stands now |
| --- | --- | --- |
| The simulator's exemption from R7 for clocks | Weaker than documented. Any skew earlier in the run, and three clocks off in any direction, exempted a write even after the nodes had detected the step. | The skew must fall in the write's own interval, the median must lose time, and a node must still accept expiries when the narrowing begins. A sixth of the seeds step three to five clocks. A script fails without the suspension of expiries. Version 1 compares no clocks, and stays exempt after a skew. |
| `resumed_coordinator_never_makes_a_narrowed_document_public` | Weaker: the resumed node refused the grant, so it never met rule 4. | It also cancels a grant, and repeats until the log has rejected one. |
| The window's test of loss without a queue | Weaker: it allowed a shrink at 20 ms of delay. No entry gave a reason for the lower tolerance. | The old tolerance and test. The fleet's 17 recovery tests pass with it; it was not measured on machines. |
| The connect time with a dead zone | Weaker than it read: truncation let a limit of 4 ms admit anything below 5. | All connect times are compared exactly. This limit is 4.5 ms, **not the 4 ms of `3582383`**: a preferred node may be a quarter of a round trip late, or jitter would decide where a herd goes. |
| The count of bad disks | Right. The fault model counts a superseded process as bad, and the old count let a third disk fail. No check changed. | Unchanged. |
| A fifth more load with small packets | As strict. The minimum of 200 calls only guards against an empty sample, and every other limit now holds at a higher load. | Unchanged. |
| A cancellation in `assert_expired_grant_is_rejected` | As strict: it still requires the rejection, and the timed-out case has its own test. | Unchanged. That test now waits until the node has stopped. |
| `a_write_that_never_expires_follows_a_later_narrowing` | Stricter than in `dddd2cd`. | Unchanged. |
| The notices in `rotation_to_another_node_repeats_no_request`; `user:Ann`; the exit code of `cluster status`; version 3 in the format tests; the split of the etcd test | As strict. Each follows a documented change of behavior, and keeps or adds assertions. | Unchanged. |
| A restore's allow without a version | R4 is checked as before, and any other allow still needs a version. | Unchanged. |
| A restore waits an eighth of its timeout for a late cell, not 50 ms | A looser limit, which follows the design. It also delays a concurrent restore that needs only the connected cells, once. | Unchanged. |
| `revoke_all` with a timeout of 650 ms | The test expected an unknown outcome that no repetition could resolve. | It expects a refusal before any request. The reviewing model made this change itself. |

The random seeds hardly reached the exchange of floors: 200 of them had 18 honest exchanges, and no faulty node took part. They now have
about 1,500, with 450 false floors and 1,300 signatures of raised heads for a lying coordinator. A signer that takes a paired proposal for its
floors fails 58 of those seeds. The unchanged system passed 3,000 seeds, and 1,000 with membership changes.

Listing an ACL and revoking each entry still let a timed-out grant survive in 1 of 10 trials with a paused coordinator. The node had probably
read the request before the signal stopped it. Only `revoke-all` promises a private document.

## A third model's review

A model that wrote none of these changes read the removed lines of tests and checkers between `a6785a3` and `7fdac5f`.

| Change | Verdict |
| --- | --- |
| The fault test requires the detection of a delayed node only with `--check-timing` | **Weaker.** The default run still checks every promise under the delay, but no longer that the status names the node and that it loses its leaderships. |
| The step limit of `interleavings.rs` grows by one for a mark during the check | Looser only in histories with a filter, which are new. `records.md` now states that step. |
| The checkers' rule 4, and the simulator's exemption for a median that loses time, cover send times | They follow the documented rule. R7 is checked as before, and a new property covers objects without contention. The fault test accepts `stale_base` with any send time, but the simulator checks it exactly. |
| The fault test skips a state root while the principal index may be migrating | As strict for a new cluster, whose tests require every root. |
| `gap_between_pages_of_one_step_is_read` | Replaced with its mechanism. The new test fixes the members, the version and the number of steps. |
| `rejection_of_an_old_base_does_not_count_toward_the_backoff` revokes the granted key | As strict: the same assertions, with a rejection that still occurs. |
| Two tests of `reconcile`; version 3 in four tests; four preconditions on page sizes; the spare's watch; the counts and bytes that follow the filter | As strict. Each stays exact. |
| The test of idle monitoring connections | Stricter: it now fails without the eviction. |

## A fourth model's review

A model that did not write the handling of slow nodes read these changes, and compared the restored tests with their originals before `c89ae8d`. It ran no mutation.

| Change | Verdict |
| --- | --- |
| `9513861`: both watches in `spare_is_in_another_zone_and_watches_the_node_in_use` | As strict. It required no second watch, and now requires exactly the one of the spare. The count of handshakes is unchanged. |
| `running_client_finds_the_fastest_coordinator` | **Weaker.** The original's node answered checks at once and only probes late. Now every answer takes 300 ms, and the client has 100 calls although it should leave after 8. A node that is slower by less than about 0.2 s is left only on its peers' report. |
| `late_read_leaves_a_responsive_node_when_later_requests_overtake_it` | **Weaker**, as the design is: 105 ms and 16 overtaking requests instead of 15 ms and one. The original stalled a read of leaves, which no longer moves. Its other half, that a read stays unless it is overtaken, is in `notices_keep_a_request_on_its_node_without_a_copy_or_a_handshake`. |
| `first_request_leaves_a_node_that_only_this_client_cannot_reach` | The same 110 ms, and dropped packets are a harder fault than a closed listener. It is narrower: it covers only nodes that greet with shares, and requires the repeated request but not its answer. |
| `890693b`: idle monitoring connections | Stricter. With 100 idle connections and 64 permits, no attempt can finish in 5 s without the eviction. The repetition tolerates a busy machine, but cannot hide that. It no longer bounds the number of open connections from either side. |

## A review of `89985a9` and `d1b67a1`

A model that wrote neither commit read their tests and the checks that those use. It ran no mutation.

| Change | Verdict |
| --- | --- |
| `89985a9`: `a_write_that_never_expires_follows_a_later_narrowing` also skips seeds that end with `QuietObject` | As strict about R7, and stricter than in `dddd2cd`. It tolerates one more property, but the script and one of the same 1,000 seeds must still violate `WriteDeadline`. The observer checks that property first on each leaf, so `QuietObject` cannot hide it there. |
| `d1b67a1`: three unit tests of the quorum delay and the window | New. The commit removes or changes no assertion, workload or seed. |
| `d1b67a1`: `checks_revocations_and_restores_complete_with_a_delayed_node_while_a_zone_is_down` | New, for a case that no fleet test covered, but **looser than the test of the other slowdowns**. It lets 2% of the grants fail where that allows none; 0.6% do. Its limit of twice the p99 holds for its own seed, while [seeds 1 to 6](slow-nodes.md#a-zone-down-and-300-ms-of-delay) reach 2.1. |

That model then made one change itself, `2a47fc9`. At a load average above 400 on 32 cores, `late-widening` and `revoke-all-race` waited 120 s for the leaf of their
late write. Its request stated a timeout, so a node could send `Pending` first or refuse it after a pause, and the test took both for a refusal. The logs do not show which occurred.
The request now has no schedule, so only the log's rules can reject the write. No assertion or limit changed.

## A review of `2a47fc9`

A model that did not write the commit read the three scenarios that hold a write. It ran no mutation.

They are as strict as before. Each already repeated its request until it had a leaf, so a refusal never counted as a pass, and the checks of that leaf are unchanged.
The write keeps its base, its expiry and its request id, and the schedule never reaches the log. Without a schedule, the node's own guards against late writes do not apply, so R7 alone must reject it.
They no longer send a late write *with* a schedule. `pause_coordinator_with_grant` still does, both for the node's refusal and for the log's rejection.

## A review of `8b12a53` to `17b37f2`

A model that wrote none of these changes read each hunk of a test or checker that removed a line. It ran no mutation, and restored nothing.

| Change | Verdict |
| --- | --- |
| The OpenAPI schema admits a batch's result without `version` | **Weaker.** The tests validate replies against it, even without `omit_versions`. `test_agent_restore.py` still requires the default's versions. |
| The new test of `omit_versions` repeats until it sees its count of nonces | **Weak.** One attempt with that count passes it, however many had another. |
| `test_wire_protocol.py` skips a frame of hints before a follow-up's answer | Slightly looser: it accepts one empty frame or none. The proof's assertions are unchanged. |
| The state machine's model | As strict for versions 1 and 2. Only the new test of version 3 excludes the principal index. |
| Three signatures with a filter; the default cache sizes; the quickstarts' output; the independent verifier's root comparisons | As strict. Each stays exact. |
| The fleet with a delayed node and a zone down; the sizes of packed grants; the client's slow and unreachable nodes; idle monitoring connections | Stricter. |

The first and third are exact again: every batch's results need a `version` unless the request omits them, and the empty frame is required. The second replaced no earlier test, and is unchanged.

Two `herds_restore_beside_…` tests failed on a busy machine with `send_time_count` 0. Their scenario leaves that case, and an allow without a version, to the random workload.

## A review of `17b37f2` to `368ab8d`

A model that wrote none of these changes read each hunk of a test, simulator or checker that removed a line, and each added
`continue`, early return or ignored test. It did not compare the Python verifier's moved step rules line by line.
It first matched three assertions that `f261fc8` had removed from the client's engine tests.

| Assertion in `dddd2cd` | Replacement | Verdict |
| --- | --- | --- |
| at most two handshakes for each client in an overload | exactly two, for all 120 orders of the members | Stricter. |
| `elapsed_ms_max <= 5` with a dead zone | at most 4.5 ms, compared exactly | Stricter. |
| `wait_for_request() < 200` after 100 ms of dropped packets | less than 300 ms from the start | The same limit and all orders, but **10 seeds of jitter instead of 100**. The original is back beside it, and passes. |

| Change | Verdict |
| --- | --- |
| `restarted_node_without_peers_reads_a_revocation_from_its_checkpoint` sets `cache_mib = 1` | As strict. The warm-up would load the page that the test needs cold, and the test still asserts that the request read it. `revoked_credential_is_refused_before_any_certified_request` restarts with the default cache. |
| The test of `omit_versions` | **Weak, and now fixed.** It asserts the count of nonces on three attempts, and discards only those with a refusal or a retry. It fails if the agent ignores `omit_versions`. |
| The fault test's comparison with the newest proven head skips a document that has a parent and shares its shard with a sibling | Looser only in histories with parents, which are new. R4 is still checked for those allows. |
| The fault test accepts `InvalidMove` | As strict: another check requires that a cycle was possible. |
| Both checkers' rules for roles, allows and late writes cover chains, expiries and suspensions | As strict without those records. The simulator's is stricter, because it also compares the deciding grant. |
| The simulator's check of P5 and its limits on bad disks and clocks treat learners separately | Unchanged for voters. For a learner, the check does not require that the delegate heard its peers before it replied. |
| Two rollback tests pass `--no-fork-report` | As strict. The Python one then also requires the fence without the option. |
| `[::]` for a DNS name; the versions of saved files; the media types of the agent's replies | As strict. Each follows a documented change. |

That model changed two tests itself, in `5926b71` and `53a6fd1`. [The entry](intermittent-failures.md) gives the reasons.

## A review of `368ab8d` to `5e385e0`

A model that wrote none of these changes read their changed tests. For the moves of shards, it read only a filtered and incomplete list of the hunks that removed a line.
It compared six commits of renamed or moved code by their counts of tokens. It restored nothing.

| Change | Verdict |
| --- | --- |
| `53a6fd1` repeats a consistency proof after `Lagging` | As strict about credentials. The revoked one must still be refused at its first request, and the valid one answered. The node refuses every such proof without a lease, so the old test was wrong. |
| `5926b71` revokes the granted key | As strict. Both sequences of requests are unchanged, and each needs a rejection. |
| `9ae8339` draws the simulated clients' seeds from their own generator | **A change of seeds after a failure**, but the old comparison was wrong. The limits are unchanged. See below. |
| The tests of ancestor hints | As strict. They follow the new messages, keep the counts of 2 and 4 follow-ups, and add a case with 1. |
| `experiments/older_clients.py` drops the check of a resumed account | **Weaker.** The client of format 1 is now refused by design, which a test of the CLI requires. The script no longer shows that the client of format 2 gets its answer. |
| `ServeBeforeActivation` must violate `AtomicAllow`, not `Fencing` | As strict. The variant is new, and must still fail with one exact property. |
| The parallel seeds and interleavings; the mock's clock; the Python ports | As strict: 200 seeds and 256 cases. `PROPTEST_CASES` no longer raises the latter. |
| The agent's count of nonces; the scripted allow without a version; the dropped SYN | Stricter. |
| `election_waits_for_a_slow_sync_that_every_majority_needs` | New. Its author first required a commit one sync earlier, which [2 of 20 shards missed](independent-check.md). |

With the old generator, `slow_node_at_most_doubles_the_p99_while_all_zones_are_up` fails, and the file's five other tests pass. Its p99 of restores is the maximum of 50.
This is that figure with a hung disk, divided by the baseline's:

| Clients' generator | Seed 1 | 2 | 3 | 4 | 5 | 6 | 1, without the hosts' stalls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shared with the packets' delays | **2.07** | 1.84 | 0.97 | 1.16 | 0.90 | 1.24 | 1.18 |
| their own | 0.98 | 1.00 | 1.18 | 1.16 | 1.29 | 1.10 | 1.18 |

So the failure needs a stall, and the new result does not depend on a chosen seed.

That model changed two tests itself. `128a82b` raises two exact counts of leaves by a suspension's notice; that test had failed since `8d35e4f`.
`d0c460a` waits for an archive's first identity, after one failure at a load average of 850 that was not reproduced.

## Two agent tests that had been loosened for busy hosts

| Test | Original | As loosened | What stands now |
| --- | --- | --- | --- |
| `test_checks_leave_the_restore_class` | The second pass of four calls causes only reads. | Any number of passes, one for each retry at any time, could contain any class. | One pass again. It may count one restore request for each request that the agent abandoned *during the restore*, because a node counts a request when it answers, and one refusal for each retry. Without a retry this is the original assertion. |
| `test_full_batches_that_wait_for_a_stopped_cell_block_no_other` | Each of 500 batches gets any response within 10 s. | Each succeeds within 120 s. | The same, and no stalled batch has been answered afterwards. The agent's timeout is an hour. The two sibling tests assert that too. |

The 10 s stay removed, because they assert a speed. They stood for "did not wait until a stalled batch released its memory", which the order of the responses now shows on any host.
A bypass that took between 10 and 120 s for another reason would pass.

## The slow-node scenarios run alone

`d0bcf688` moved the six `herds_restore_beside_*` tests away from the other clusters. Their own workload, faults, limits and seed are unchanged; what they lost is the chance load of unrelated tests. It cannot return while they require a write that is
applied by its send time, which [needs round trips below 125 ms](slow-node-scenarios.md) by design. The other scenarios still run on a saturated host, and the fleet simulator runs the same six slowdowns beside a full fleet.

## A review of `ab8da137` to `9b6cf2bd`

An independent model that wrote none of these changes read each hunk of a test or checker that removed a line. It ran no test and restored nothing.
Against the rule, most of them shared a commit with code, including `a601962b`, `4f5f253c`, `6b374c83`, `a0a84e0a`, `8355c7fa`, `e7165b08`, `72e73fff`, `834ab40c` and `85e8d547`.

These were **weaker** at `9b6cf2bd`. All but the last have been restored since:

| Change | What a regression could hide | Verdict |
| --- | --- | --- |
| `test_checks_leave_the_restore_class` no longer needs any pass with only reads | A call that is always refused once, because its retry raises the limit on refusals. After an abandoned request, also a call that stays in the restore class. | Restored. After the new assertions, it waits for a pass with only `nonces` and `read`. |
| The benchmark's `merge` exits with 0 when a part is missing | A script takes a partial run for a whole one. The report names the part. No listed bug required this. | Restored. It prints the report and exits with 2, and the test asserts both. A run that loses a process does the same, without a test. A missing floor is no error. |
| `a_cell_upgrades_only_after_its_stopped_member_is_replaced` was removed | An activation that waits for a replaced member forever. The manual advises that replacement, and no test activates after one. | Restored as `activation_succeeds_only_after_a_stopped_member_is_replaced`. |
| `actor_below_format_version_3_fails_no_concurrent_revocation` was removed | Its refusal is obsolete, but `WriteKind::needs_upgrade` remains without a test. A refused activation could fail a revocation in its request. | Restored as `refused_activation_fails_no_concurrent_revocation`, which fails if `needs_upgrade` is always false. |
| The Python verifier ignores all bytes after a greeting's statement | Trailers that differ from the specification. It required the frame's end. | Restored. It decodes the three trailers, and requires the end. |
| The Python test of wire versions lost version 0, and the node's id in a status | An accepted version 0, or a wrong id. | Both restored. Before the activation, a node did accept a hello of version 0. It now refuses it, with a unit test. |
| The six slow-node scenarios run without unrelated load, and now also without each other | A race between a slow node and a saturated host. The reason above holds, but only for the one step `provoke_send_time_write`. The fleet simulator has virtual time, so it is no replacement. | Still weaker. To restore it, also run them among the other tests, without that step and its assertion. |

| Other change | Verdict |
| --- | --- |
| `import` refuses titles with several fields; two `should_panic` removed | Stricter (W4). Skipped titles must be reported, with their lines. |
| `import` needs `--format text` for `bytea` ids and a leading quote; messages and line numbers | As strict. Every refused input is still refused, and both forms are asserted. W4 did not require the option; the changelog states it. |
| The late-write tests pass `--direct-tcp-callers` | As strict (W2). A new test requires the refusal without it. |
| The `vouch` umask test asks another node for the survey | As strict (B2): the same mode and exit code. |
| Both checkers accept a refused move if an ancestor may be deleted | Follows W1. A trashed ancestor, an earlier exit and the document's own deletion excuse nothing. Only the fault test's checker has tests of that, and neither requires the refusal. |
| Tests that pass the override | As strict (W1). `final_deletions.rs` requires the refusal without it. The import model is stricter. |
| The cursor's bound rose from 34 KiB to 1 MiB | Follows W3. It is 16 bytes for each object instead of 17, and the overflow is still tested. The three expected failures are now tests. |
| The slow-signer expected failure restarts three nodes | As strict for the remaining defect (W5). The case that W5 fixed did not become a test. |
| Seed 3232725707 lost `should_panic` | Its passing [shows nothing](corrected-clocks.md). Two direct tests of corrected clocks replace it, and are stricter. |
| The hash-packing test | The wait for version 3 is obsolete. The rest is stricter: it requires a packed tile's padding, not any change. |
| `revoke_all` expects one request fewer; the audit test, one leaf fewer | As strict. They are still exact; the read of the fence's version and the suspension's notice are deleted. |
| The lease and fork-report cases; clients of wire versions 1 and 2; cells below format 3; three experiments | Obsolete with their behavior. The cases of current programs are unchanged. |
| The expiry of a peer's support | Obsolete with the automatic activation. New tests require a refusal for a downgraded member and for a stopped one. |
| `requests.len() <= 4` in `window.rs` | As strict. It bounds the queue, which is never shorter than the old table. The wrap of sequence numbers moved to a test against a model. |
| The verifier's tests use `PlannedCheck` | As strict: the same expected values and step limits. The random graphs against a reference model are new. |
| The agent's batch isolation | Stricter than 0.3.0. The reason for not restoring the 10 s holds. |

## A review of `af5ec261` to `d27d0a30`

An independent model read the commits that remove or change an assertion. Three are **weaker**; the second table marks two. `da641ba4` removed the filter's tests, but marks still protect clients of release 0.3.0 until `cluster upgrade`.

| Lost with it | Verdict |
| --- | --- |
| A deletion whose mark cannot reach one shard has no effect, and can be repeated | Restored in `account_marks.rs`, for each shard. |
| A deletion or a suspension that an activation overtakes is marked first | Restored there. Release 0.3.0's command can still activate. |
| A restore gives every shard the marks | Restored in `cross_shard.rs`. The command's test now runs in format 5, which has none. |
| Marks under random faults and across recoveries | Restored for faults, in `account_marks.rs`: 300 runs reorder, delay, refuse and lose the real client's requests, and deliver lost ones late. No deletion or suspension may apply before every shard has its mark. A client that awaits only the first shard fails it. **Not restored across recoveries**, or for faults between nodes: only release 0.3.0 can activate a filter, and the simulator has no such client. The state machine's tests of permits and resets run in format 3. |

| Other change | Verdict |
| --- | --- |
| The rest of `da641ba4`, `ff499a9e`, `011e3dfc`, `8ae8dce0`: the cache, hints, buckets, the activation, `audit`'s finding, the throttle | Gone with their mechanisms. So is a check during an outage of its account's cell, which the changelog states. |
| `87a3619d`: the calibration runs 157,000 checks a second, not 250,000 | As strict for the simulator: the same bounds at the traced rate of requests. The product now misses that bound at 250,000, with [5.2](hierarchy-checks.md#the-account-filter). |
| `135c5842`: stamps, abandonment, new lists of learners | Gone. Before format 5, a change needs three members of every cell instead. Only release 0.3.0's command can abandon a replacement. |
| `c3d79dc5`, `8e0258a2`: an outdated directory catches up | As strict: they assert what the refusals protected, such as distinct ids and a removal that survives a power loss. |
| `775f8938`: 100 ancestors | As strict, at the new limit. The verifier's test keeps 16 in format 4. |
| `583fba92`, `61e4ac2f` | Stricter: three goals, the path's existence, and a block's instant. Version 3 of a saved check is tested on an old ledger. |
| `9474764c`: the checker prunes at or below an index | It follows the rule. The superset's invariant is unchanged. |
| `a9fc2d2c`, `8040e2ac`, `68fa3dc2`, `0288d0ae`, `cd5dc09c`, `ecee63a8`, `f64e6f5f`, `662673e7`, `9a0cf7e9` | As strict: other exact counts, ids, versions and refusals. `Call.epochs` is gone. |
| `d359e9ee`: the schema no longer requires `version` | As strict: the harness requires it unless the request omits it. |
| `d070a091`, `6a17047b`: expected failures became tests | Stricter. |
| `224860e4`: the calibration runs at scale 8, not 16 | The bounds are unchanged, and the parameters were fitted at that scale. This is that test's second change of input: at scale 16 it now fails, with a factor of 1.87. |
| `778c9f3b`: the observer excuses a pruned edge that awaits its backfill | Sound. It excuses no edge of a new cluster, and each `Complete` checks all edges. |
| `69816a25`: random runs count a requested successor as a bad disk | It follows the fault model. A request that is lost also costs one disk fault until the next epoch. |
| `492fa74f`: a fenced cell replaces a member only before format 5; ids; counts | As strict. The old assertion runs on an old cluster, and a new one requires the refusal. No test gives a fence to a link's successor. |
| `48f1616b`, `4e1d4cab`, `91f565fb` | As strict: the query must still read a page, and the refusals are unchanged. |
| `badc2ce0`: two healing scenarios run alone | The same assertions. A race between healing and a saturated host can now hide, as with the slow nodes. |
| `6c24581a`: the search beside a delayed node begins at seed 45, not 6 | **Weaker, and left.** A grant that times out on seed 16 failed the test, and is now an expected failure. The search had ended before that seed, so it is unknown whether that is new. No promise is involved. |
| `5153fe29`, `ed1d1ed2`: with a chained manifest, the simulator ignores a frame's `UnknownPeer`, `UnknownShard` and `UnexpectedMessage` | Was weaker, and is restored: each frame carries its sender's chain position and cell, and such an error is a violation unless the receiver's differ. 1,000 healing seeds pass. A wrong message between two nodes that disagree can still hide. |
| `57843b31`: the observer follows subgroups, blocks and restrictions | As strict on old records. A block excuses a denial only if it held during the call, and an allow needs its whole path at one instant. |
| `fc806acf`: a client bypasses its gateways for one cell | No assertion changed. A write is retried byte for byte, and a check starts again under new nonces. |

## A review of `835f12b7` to `a3f46f8e`

An independent model read every removed line of a test or checker, and compared the names and assertions around the two large moves, which lost none. It ran no mutation.

| Weaker | What could hide | Verdict |
| --- | --- | --- |
| `c912ce1b`: the gateway's harness takes a check without its document's read for undecided | A gateway that returns a contended check without any record. | Restored, as the outcome `WithoutRecords`. |
| `67001ed2`: the observer exempts the leaves of every other credential, not only resets | A write under a wrong credential, in any run. | Restored for shards that have had no recovery. |
| `a469c918`: the client's tests of over 16 groups run in format 4 | A bound on rounds or memory in format 5, where only one of them runs too. | Restored in `batches.rs`, on a ledger with reverse records: the rounds, the starts in each, and that no read repeats. It shows a difference. An upward check takes a third round, so up to 640 checks are unfinished, against 256 in format 4; 610 was the most seen. A round has at most 640 reads, against 66,306. |
| `7a5407a1`: a new agent meets the second rollback in `test_fork_reports.py` | An agent that reports only its first fork. | Restored there: one agent meets a rollback of each of two cells, and must fence both. |
| `7a5407a1`: the source with old manifests recovers from a current directory while the new cell is down | Nothing new. With an old directory too, it is a known issue, now without a test. | Restored, as an expected failure in `test_known_recoveries.py`. |
| `b40b8c95`, `021b881e`: up to 35 further seeds may end the backfill, and hierarchy seeds get an upgrade of 8 s | That the first 60 seeds no longer end one. | Replaced in `listings.rs`: each of 40 scripted upgrades must end its backfill, beside writes and a crash, and then list every document. The runs that the seeds had before `021b881e` are not restored. |
| `4fda2653`: the Python harness repeats a write that the agent has refused for a pause | An agent that takes idleness for a pause. The 0.9 s count from the previous reply, so they include the test's own waits. | Restored in `pause_monitor.rs`: the count under given clock readings, and that the monitor ticks without a request. No test of a running agent can tell idleness from a stalled host, so the harness still repeats. |
| `277c7bd1`, `d319e0f6`: one of three clients must take one request; a spare may become ready after the command | An occasional second request, or a command that returns too early. | Restored. In `healing.rs`, under virtual time, a client with an old manifest takes exactly one request through each remaining member. `node_report.rs` tests that a copying spare is not ready, and `hosts.rs` that the start of a spare without voters times out. That `add-spare` itself makes this wait is still tested only by a later status. |

| Other change | Verdict |
| --- | --- |
| `8d10d69b` | Stricter on seed 16. The search for another seed that loses a grant is gone, and the README marks that issue as untested. |
| `6e6a913e` | The same bounds. The window may react four ticks later, which is the purpose of `eb69483f`. |
| `fa262641`, `b2d06651` | As strict. The example stores no account at all, and the purge is still required. Its cursor is gone. |
| `a6e3d2a5`: the agents' herd runs on 10 nodes, not 5 | The same assertions, one of which needs a follow-up. No test has that herd on one cell. |
| `c586e1c6`, `6514a4b8`, `0b474e78`, the rest of `7a5407a1` | As strict or stricter. Vouchers must now wait, and fenced hosts must refuse to start. Each fault has a successor with the same decisions, and eight expected failures became tests or went with their mechanism. So did the tests of second seals, deferred entries and padding. The random runs keep their seeds, and also recover busy cells. |
| `31c66d0b`, `caf8593f`, `8901b1be` | They change no limit, seed or workload of a fleet test. The servers' queues are off in the existing ones. |
| `9ac70e4e`, `606bb1be`, `f008ede5`, `a524c04c` | As strict: other exact counts. |
| `e6af7c88`, `474f9a13` | Stricter: canonical pages, abandoned versions, and the records of children. |
| `a1fd0dbf`, `18b8c906`, `09af9223`, `31e6a289`, `2c024abc`, `6454c075` | They change only how a test is set up. The tests had two movers before too. |

The outside history checker's adaptation to format 5 keeps its checks of P1, P2, R4, R6 and R7. It is looser in three places. It follows `previous_leaf_index` through index leaves, and drops them from a history, without knowing their document.
It accepts `has_departures` for any move or deletion, without a record. And it excuses the narrowings of a batch with an undecidable short link, as the agent's reference has since 0.3.0. It models none of format 5's features, and `--late-filter` no longer runs.

## A review of `902f1a09` to `923030d2`

An independent model read the removed and changed lines of the tests and checkers. It ran no mutation.

| Change | Verdict |
| --- | --- |
| `379e1dd2`: a test of depths imports `child1`, not `child` | **Weaker, and restored.** The new input hid that `import` refused a valid file. |
| `403e7c1c`: the promise check's `large_writes` no longer requires a padding leaf | **Weaker, and restored.** The scenario could pass without its subject. Two recorded runs had such leaves; it was not run again. |
| `923030d2`: a test of change streams skips early cursors | As strict. Both streams must still have every index and equal changes, and the cursors are now bounded. |
| `387dd15e`: the promise check counts decisions of restricted documents, not their reads | Another condition of coverage, and more faults after the upgrade. No rule changed. |
| `124b941e`: the test of local leaves has a limit of 128 MiB, not 4 | It replaces an expected failure, and asserts the bound that the product now states. A lower limit does not hold for large writes. |
| `04faf824`: after a confirmation, the agent's decision is awaited, and a new client reconciles | Looser in time only, in a test of that day. An agent that never learns the manifest still fails. No test now has a command-line client with the unconfirmed manifest; by hand, its second call was right. |
| `c1260972`: tests, the simulator and the fault test call `from_write_unchecked` | As strict: it is the former conversion. Only `stored_writes.rs` and the import's tests reach `from_write`. |
| `fbf77262`, `de0adda9` | As strict: another exact count, and a range that follows the new interval. |
| `38a11fb7`: 8 seeds of listings in each range, not 12 | Fewer runs of a test of that day. It also makes CI select two tests of broken variants. |
| `b26f4830`, `cf8445ce`, `27bc1d3c`, `2643e567`, `951208b1` | Stricter. Expected failures became tests, and the partial trees must also reject a bad proof beside a good one. |
| `aec7506a`: the gateway's harness flushes until no flush is due | No assertion changed. The server's worker does the same. |
| `0f0234a8`, `29e6feef`, the removals of import cycles | They move code, or change how a test is set up. |

## The last changes of the simulator
A model that wrote neither commit read them. `cf907464` expects exactly one outcome for each `Begin`, now by the state machine's documented rule, and exempts fewer edges. `b308f8a4` checks the same condition at the same ticks, after the sessions are polled. Both are as strict.
The same model read the fault test's change to its raw connections, which now state their position in the chain as a client does. It alters no assertion, limit, workload or seed.
