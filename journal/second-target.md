# The second target

## Questions
The second target has 30,000 restores beside a million checks/s, on at least 2 billion records in hierarchies, with a zone down and two slow machines.
One machine holds neither that data nor the links that limit it.

1. Does a voter of 32 GiB hold and serve a twelfth of 2 billion records, and what does a check cost there? A quarter of the deployment answers that: three cells with 540 million records, six gateways and ten load machines.
2. What share of the rates do 60 voters and their gateways carry at a p99 of 500 ms, and where does the time go? That needs the 40 live voters. The lost zone's nodes only drop packets, so one small machine stands for them.
3. Before that costly load: does the fan-out of 30 gateways to 12 cells have a cliff that the quarter cannot show? That needs the same machines for a few minutes, with 100 million records.

## Method
Twelve cells held **2 billion records** of the hierarchy on voters of 8 cores and 32 GiB, and 30 gateways of 8 cores stood in the two live zones. The largest cells had 188 million records, in 19.6 GB of state and 27 GB of memory.
That left 4 GB of their disks, so the machines hold about 2.3 billion. The old leaves went to 40 S3 servers on the load machines, which had 7 cores each. The build took 5 to 7 minutes on most voters, and 16 with the slowest and the enrollment of the gateways.
The lost zone dropped all packets from the start, and two voters of one cell had half of their cores. A *share* multiplies the 30,000 restores, the 30,000 clients, the million checks/s and the 30,000 writes/s.

```sh
reference.py init d --programs P --records 2000000000 --cells 12 --dataset hierarchy --s3-archive \
    --live-servers s{1..40} --gateway-servers g{1..30} --load-machines l{1..40} --lost-servers s41
reference.py run d build-live restart second-target@0.1 second-target@0.3 --programs P --host HOST --work-directory W
```

## Result
**The target is missed. The p99 is about 500 ms at a tenth of its rates, and no call fails up to three tenths.** These are all runs of `923030d2`, in order. No answer was wrong. Times are in ms.

| Share | Load machines | Restores: p50, p99, last | The floor's p99 | Checks' p99 | Failed restores; check calls; writes | Mean steal of a server, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 40 | 215; 881; 2,294 | | 496 | 0 | 1.8 |
| 0.4 | 40 | 373; 9,634; timeout | | 6,357 | 114; 8,109; 1,814 | 1.7 |
| 0.1 | 32 | 277; **819**; 2,089 | | 598 | 0 | 2.2 |
| 0.3 | 32 | 322; 983; 3,047 | | 1,229 | 0 | 1.9 |
| 0.1 | 32 | 210; **504**; 926 | | 473 | 0 | 1.9 |
| 0.3 | 32 | 324; 1,212; 2,572 | | 1,384 | 0 | 1.8 |
| 0.1 | 32 | 171; **473**; 782 | 176 | 381 | 0 | 1.7 |
| 0.3 | 32 | 305; 967; 2,359 | timeout: 168 of its restores failed | 954 | 0 | 1.9 |

In every run some server lost 4.6 to 5.2 of its 8 cores to its host. At 0.4, all of the slowest restores were on one load machine that had lost 4.4 cores, so I then dropped the eight load machines with the most steal. The steal moved on to others.
I did not run the full rates on this data.

**The links cannot carry the full rates.** A gateway sent 5.3 KB for a check, which is 7.5 GB/s for the 1.42 million checks/s of the fleet and the herd. The fastest gateways reached 175 MB/s, so 30 carry at most 0.7 of that.
The floor has 0.62 of a restore's bytes, but it already timed out at 0.3. It connects to every cell and never leaves a slow node, so it is no bound there.

## Where the time goes
The last run at 0.1, and in parentheses that at 0.3:

| A restore, ms | Median | 90% | p99 | Last |
| --- | --- | --- | --- | --- |
| First request sent | 10 (18) | 23 (64) | 54 (266) | 188 (1,057) |
| Last response | 159 (289) | 256 (506) | 461 (901) | 750 (2,343) |
| **Ready** | 171 (305) | 270 (533) | **473 (967)** | 782 (2,359) |
| The floor at 0.1: 4 trips and 916 KB, against 1,444 KB | 60 | 101 | 176 | 344 |
| Times the floor | 2.9 | 2.7 | 2.7 | 2.3 |

| Until 90% were ready; cores of 8 | Computing | Kernel | Disk | Idle | Stolen | MB/s sent | Packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A voter | 0.8 (1.1) | 1.4 (1.5) | 0.1 | 4.2 (3.3) | 1.4 (1.9) | 18 (44) | 25,000 (24,000) |
| A gateway | 1.1 (2.1) | 1.3 (1.5) | 0 | 3.6 (2.4) | 2.0 (1.9) | 25 (74) | 22,000 (33,000) |

**The machines mostly wait.** A restore is one trip for its client, but about ten dependent steps in its gateway, which learns folders and groups level by level. Each step needs a certification, which took 12 (24) ms on average.
Its first trip took 24 (56) ms on the slowest voter, where a bare trip took at most 19 (25). With a zone down, a cell of three waits for its most starved member. The floor counts one round, as if every key were known.

**Why the last were last.** At 0.1 the slowest 1% were the large restores, with 6 MB in 3.7 requests, and 17% of them used a gateway that lost 4.2 cores and served 1% of all. At 0.3, 37% were on one load machine that lost 4.1 cores.

## Earlier runs
Each is a single run. No call failed except in the last row.

| Layout and commit | Share | Restores: p50/p99 ms | Highest steal |
| --- | --- | --- | --- |
| A quarter: 3 cells, 540 million records, 18 gateways of 4 cores; `902f1a09` | 0.04; 0.08 | 99/289; 115/367 | 1.4; 1.8 |
| | 0.14; 0.2 | 148/**455**; 259/1,180 | 0.9; 0.8 |
| All machines, 100 million records; `697eac6f` | 0.15 | 175/557; the floor 95/553 | 4.6 |
| | 0.3; 0.5 | 260/807; 348/1,270 | 4.7; 4.6 |
| | 0.7 | 533/1,999; 0.7% of the check calls and 1.3% of the writes failed | 4.8 |

**Wrong guess.** From the quarter I expected four times its 0.14. But the quarter ran on quiet hosts, and on 12 cells every restore meets the slowest of 40 voters. The runs cannot separate those two causes.
The [changes between these commits](second-target-costs.md) were timed on one machine only. Here the steal hides their gain.

## What stands in the way
- **Dependent steps on cells without a spare member.** Healing restores the choice among five voters, but this scenario has no spares. A locality key would put a document's folders into its own shard, and was not built.
- **Bytes.** A check proves 4.7 paths, so the full rates need about 90 gateways on these links ([the model](next-step-model.md)).
