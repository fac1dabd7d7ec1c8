# Tests that failed by chance

## Problem

Five tests failed rarely, on two cores or on a busy machine. We starved or stalled each one to find its cause.

## A consistency proof after a restart

`revoked_credential_is_refused_before_any_certified_request` failed in 4 of 24 runs, three at a time on two cores. Each failure came within 90 ms
of the node's restart. A consistency proof needs a lease, and a lease begins with the answers to a ping that is sent every 50 ms. A node can certify before that.

| Option | Result |
| --- | --- |
| Ping at once, or derive a lease from a certificate | Not built. A stall of one second ends any lease, so the test would still depend on chance. |
| Hold the request until the node has a lease | Not built. A client of a minority would wait instead of asking another node. |
| **Repeat the valid credential's request while it is refused as `Lagging`** | 0 failures in 24. The revoked credential still has one attempt. |

## The mock ledger's clock

`several_pages_are_revoked_although_the_version_changes_before_every_request` failed once, on an experiment's branch. **We did not reproduce it** in 300 runs, nor in 20
with pauses of 0.1 to 2.1 s. The suspect was the mock ledger, which stamped real time under the client's virtual clock. The pauses speak against that, and revocations have no expiry.

The mock now uses the client's clock anyway. That exposed `rejection_permits_an_expiry_only_if_the_base_was_recent`: its grant had been rejected only because the
ledger's clock stood still, so that the send time did not count. It now revokes the granted key, and keeps its assertions.

## An interrupted replacement

`replacement_resumes_after_each_step` failed once at a load average above 350, and its message was lost. **We did not reproduce it** with ten copies on one core.
We also killed `cluster replace` 120 times at random instants around four of its steps, and it always resumed.

One step did depend on time: the command asked the peers once, for 2 s, and refused if fewer than three were active. It now repeats that for 10 s, so a
real refusal takes that long. `replacement_waits_for_peers_that_stall_briefly` fails without the repetition. The old test now reports a command that ends too early.

## An allow without a version

The slow-node scenarios left it to the random workload. A first script restored new clients during writes, and timed out in all six scenarios.
The present one gives a client its heads, writes the document through another client, and then restores the first.

## Ports

`cluster up` failed in 3 of 34 concurrent runs of the Python tests. They chose ports that were free at one instant, some inside the blocks that Rust tests
had reserved, and passed them as `--base-port`. The command chooses no port itself, so a collision is a fault of the tests. They now take part in the same reservation.
We did not reproduce those failures.

## The six herds beside a slow node

Five of them failed in one run of `.ci/run`, each waiting for a grant that is applied by its send time. Other work had the host at a load of about 250, and healthy nodes' syncs waited 275 to 350 ms. That grant must be stamped within 400 ms of its send.
The same binary passed all six on a quieter host. On two cores beside twelve busy loops, `slow-disk` took 52 and 75 s with release 0.2.0, and 56 and 66 s with the fixes. The tests are unchanged. `.ci/run` now finishes its linters and broken variants before the Rust tests, so that no compiler runs beside the clusters.

## A forged signature without its time

`audit_exposes_a_state_that_lacks_a_move_an_expiry_or_a_suspension` failed in 14 of 36 runs. A relative expiry now asks for the signers' time, and the node that served it then times all its rounds. That was the proxy's upstream in two runs of five, and the proxy signed a statement without the time. It now keeps the signer's time.
