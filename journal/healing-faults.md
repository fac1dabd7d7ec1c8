# Faults found around healing

## A status that counted a spare as a voter

`cell_is_added_after_a_healing_and_both_cells_heal_afterward` failed once in CI, and its output was lost. It then passed 92 runs: 12 plain ones, 24 on two contended cores, 48 at a load of 130, and 8 with syncs of up to 120 ms.

Reading found the cause. A survey asks for the statuses first and for the chains second. A link in between gave the role of a voter to the active replicas of a ready spare. Polling `cluster status` during one healing showed five
active voters 210 ms before the promotion ended. The test then read a voter's metric from a spare, and `cluster restart` could have stopped another member that early.

With syncs of up to 400 ms and 8 ms for each connection of `cluster status`, 5 of 8 runs failed at that metric. After the fix none of 8 did. An answer now counts only if it comes from the admitted identity as a voter.

Reading the other tests of hosts found two more races, which no run has shown. `is_held` took a majority of the answering rosters, and now takes the newest. `add-cell` skipped the enrollments of a cell whose quorum one survey had missed, so that
cell could never claim an empty spare.

One of 69 such tests hung. Its own client had taken the head file's lock when the test blocked its only runtime thread on a command, which then waited for that lock. Test clients now store their heads on another runtime.

## The policy

| Fault | Change |
| --- | --- |
| A member that restarted more often than every 8 s was never replaced. | Five unannounced restarts, each within 60 s of the last, are a `crash_loop`. Counting inactive time instead would also replace a successor that copies for minutes. |
| A starved voter exited 100 ms after SIGTERM, before its announcement had arrived, and was replaced during a rolling restart. | It runs until two peers have acknowledged it, for at most 1 s. |
| Spares turned out as slow as the voters that they replaced. | A spare's delay includes its wait for a CPU. An idle host can still look fast, so a slow successor of a slow member stays for an hour. This has not run on separate machines. |

## Grants that time out on saturated hosts

The fault test now prints the logged attempts of a failed write. `heal-disturbances` passed with the whole cluster and its clients on one core. With three such clusters on that core, 238, 285 and 354 calls failed.
In two of those runs, all ten printed calls were grants to hot objects with two to six leaves, the last one rejected as `stale_base`. In the third, other calls timed out too.
So an attempt takes longer than the interval between its key's changes, and R7 requires each rejection. The assertion stays, and those scenarios run alone.

## Dedicated gateways

The scenario `gateways` kills and pauses one gateway and both, and cuts them off from the clients and from the cell, each across a revocation. In a cell of five, they carry two sevenths of the unpinned clients.
Four runs broke no promise. One of them also required that no call fails, and passed; the test omits that, because it depends on the host's load.

## An independent history check

Its model of release 0.3.0 needed four changes: no account filter, 100 ancestors, `has_departures` as a rejection that is reissued, and departure records in a document's history. Seeds 202 and 7301 then passed. Seed 9157 found two calls:

- A retired member relayed a consistency proof as a gateway, and passed the cell's refusal of itself on to the client as `unauthorized`. It now answers that it is not active.
- A batch with a short link token applied one revocation, while the read that validates the token was unavailable. [The reference](../docs/reference/agent.md) allows that, so that an outage blocks no revocation; the model lacked that rule.

With both changes, that seed passed at `ef3fd83e`. No second model has reviewed the changes to the check.

## The list of learners stays

Enrollments replace it only from the activation of format 5. Until then it is the only record of a cluster's learners, and its exchange the only way to remove one. `cluster upgrade` also relies on `InstallLearners` to find that its directory
is outdated, and would otherwise enroll a removed learner again. It can go with the support for release 0.3.0.

`experiments/online_upgrade.py` upgrades a ledger of 0.3.0 with learners, a replaced member and moved shards under load, and heals both cells. None of its 956 calls failed.
`cluster status` exits with 3 during the few commits of an epoch change, which ended the script's first run.

## Measurements

`experiments/healing_benchmark.py` on 32 cores, one run each. No call failed, and no answer was wrong.

| Mode | Result |
| --- | --- |
| `zone --empty`, 3 million records, 12,000 restores, 50,000 checks/s and 20,000 writes/s | Five active voters after 15.4 s. At the third fault, a shard's longest gap was 25 ms, and the slowest check took 270 ms. |
| `copy`, 6 million records, 32 snapshots at a time | 1,568 MiB in 3.36 s: 467 MiB/s, or **24%** of the disk's 2.0 GB/s. The spare used 30.6 CPU seconds. The checks' p99 rose from 3.6 to 28 ms. |
| The same with one chunk requested ahead, while the host withheld 280 CPU seconds | 5.78 s, and 34 CPU seconds. The gain of that change is not shown. |
| `copy --link-mbit 1500`, 4 million records, while it withheld 713 | 52% of the link, by the bytes that the filter caught, which were three quarters |

The copy is bound by the CPU, at about 50 MiB for each CPU second, so half of that disk needs 20 busy cores. In a profile of 1.5 million records, zeroing new pages took 22%, the SHA-256 of the proofs 20%, and the tree's own hashes 4%.

## The resulting policy

| Reason | Condition |
| --- | --- |
| `silent` | No answer for 8 s, counted while the observer reaches a majority. After an announced shutdown, 5 minutes, unless a second member is down. |
| `hung_disk` | A sync or a read has been outstanding for 8 s. |
| `crash_loop` | Five restarts without an announced shutdown, each within 60 s of the last. |
| `slow` | The member has been [slow](../docs/reference/metrics.md) for 60 s. The spare has been ready for 8 s, has at most half its delay or 10 ms, and keeps the spread. Two spares must remain unless the member's host becomes one. A successor that is slow too stays for an hour. |
| `spread` | A zone has three members, and a spare in a zone with at most one has been ready for 60 s. That doubles with each retirement of its host within a day. The leader decides this alone. |

The successor comes from the zone with the fewest members. A member whose disk counts as bad delays the next replacement
for up to 30 s, and is then retired first. A cell has eight tokens, and regains one every 10 minutes. `slow` and `spread`
need five active members, and leave four tokens. A cell without a ready spare claims an empty one, which first copies the data.
