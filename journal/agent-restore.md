# The agent's restore

## Problem

The agent never called `Client::restore`. It fetched 64 heads for readiness, and sent the app's first checks as ordinary reads, whose
groups took a second certificate. `freshledger-bench herd --interface agent` also showed a start that was far slower than the restore itself.

All times here are from one busy VM (load average 25 to 70 on 32 cores), with 15 nodes on loopback, 200,000 records, no writes, and 100
clients within 4 s. They rank the options, and are not figures for a deployment. The kernel had no `netem`, so no run has a network delay.

| Three alternating runs, in ms | p50 | p99 |
| --- | --- | --- |
| library | 8.1, 7.1, 8.5 | 18, 10, 17 |
| agent of dddd2cd | 44, 54, 104 | 61, 228, 235 |
| agent with the restore, and with huge pages | 15, 30, 24 | 93, 97, 120 |
| agent now | 15, 15, 20 | 18, 19, 31 |

The agent and the library now make the same 3 certified requests, about 3 follow-ups and 12 signature checks, and receive the same bytes. The
agent adds 7 to 12 ms. It listens about 5.5 ms after its spawn began, and takes about 940 page faults until its answer.

## Which call is the restore

An app that follows the guide sends a reconciliation, single checks, batches or readiness polls, in any order.

| Option | Why not, or why |
| --- | --- |
| A `/v1/restore` endpoint | Existing apps would not call it. |
| Fetch the heads at the start | Checks that arrive after the handshake take a second certificate, and repeat the consistency proofs if the first is still in flight. |
| `restore` for every early call | Each single check would ask for 64 heads. |
| **Connect at the start, and leave the heads to the first call** | One certificate for each cell serves the call and readiness. A poll, or 0.5 s without a call, fetches them instead. |

These were compared by reasoning; only the last was built. A test counts its nonces on the nodes.

A time limit from the process's start would be used up by a long reconciliation, and a count alone would let a quiet agent use the restore
class for days. So the limit is 10,000 checks, within 10 s of the first. A reconciliation's document reads and log scan stay bulk
work, because nothing bounds them.

`restore` may omit the version of an allow through a group, and the agent's responses promise one. Checking those again would take two further
certificates, so `restore_checks` keeps the rule, which takes one further step in that case.

`/ready` still waits for the fsync of the head file, because it promises stored heads. No answer waits for it.

## The process's start

| Cost | Measured | Action |
| --- | --- | --- |
| Growing the descriptor table after the runtime's threads had started waits for an RCU grace period | 20 to 28 ms, against 0.03 ms with one thread, in a separate program | done before the runtime starts |
| mimalloc asks for huge pages, and each thread touches its own | nothing when the VM has just used those pages (10.7 against 10.8 ms); otherwise the table above, and twice the CPU time | off in the agent, from before `main` |
| The token file's fsync | not measured alone | in the background |
| clap built the arguments of all commands | about 30 page faults and 0.2 ms, within the noise | deferred |
| 34,000 relocations | 150 page faults; 1 ms in the loader | kept: a program that is not position-independent would cost the nodes their address randomization |
| Four worker threads | on one core, which gives one worker, 9% fewer page faults and no faster | kept |

Wrong guess: the TLS provider. It already avoids AWS-LC's slow seeding, and did not show in the profile.

## The example app's first start

A database without a cursor reloads every ACL. The app sent one request for each document, and each waited for its own certificates:
56 s for 20,000 documents. `/v1/acls` runs 256 listings at a time, which share requests: 1.5 s.

## The version and the second nonce

Under writes, the agent's restore took 1.9 times as long as the library's on real machines. A reported version promises that the membership held during it: a removal from the group and then
a write to the document stop every conditional write that rests on an earlier allow. If the version is newer than the greeting, both may lie between the two cells' reads.
Only a read of the group that follows the document's certificate excludes that.

| Option | Defect |
| --- | --- |
| Report the version at the greeting's size | It can omit an acknowledged write. |
| Report `null` | That means a document that never changed. |
| Report the version, and confirm it before a conditional write | The write may go through another agent. |
| Order the two reads by the signers' clocks | No rule of this kind may use a clock. |
| **Prove it only for a caller that receives it** | A batch must opt out with `omit_versions`. AuthZEN has no version, and gains without a change. |

100 agents on loopback, with 500,000 records and 2,000 writes/s, sent 338 certified requests with versions and 300, the minimum, without. They verified 12.4 and 11.1 signatures each.
That is one run of each on an overloaded host, so the ratio to the library was not measured again.

Two further attempts at the start were rejected. Of its 1,000 page faults, 580 are the heap's and 220 the relocations', in a build without LTO.

| Option | Measured |
| --- | --- |
| Populate the heap in batches | 2 MiB took 1.0 to 1.35 ms with `MADV_POPULATE_WRITE`, and 1.2 to 1.4 ms page by page, in a separate program. |
| A program that is not position-independent | It listens after 4.7 ms instead of 6.0, and answers after 16.5 instead of 16.7 (medians of 25 alternating starts). |
