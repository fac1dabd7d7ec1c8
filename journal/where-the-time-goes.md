# Where the time goes

## Questions

One machine cannot answer these, because it has no links, too little memory and a single set of CPUs:

1. How long does the main job take with a billion records, beside the floor of the same machines, and where does the rest go?
2. Why does a round take 35 to 62 ms in a herd, where an idle trip takes 3: threads, socket buffers, the link, or steal?
3. Does the new admission control finish the herds that release 0.3.0 does not, on the same data and machines?

## Method

[`benchmarks/reference.py`](../benchmarks/reference.py) ran the reference deployment with **a billion records**, which loaded in 9 minutes. It had 32 load machines of 4 cores,
because fewer [limit an instant herd](machine-limits.md#the-instant-herd-from-32-load-machines). The ten live nodes had 8 cores and 32 GiB. The five of the lost zone had one core, and
dropped all packets from before the load. All are VMs on shared hosts, and their network is a tunnel that takes 1.2 of a node's cores. No answer was wrong in any run.

**The floor** is the same herd and fleet, seconds earlier on the same hosts, as bare trips and bytes. A restore makes four trips to each cell: TCP, TLS, its request and one round.
It receives 187 KB: for each distinct document, 20 sibling hashes of a balanced tree and 30 bytes of record; 11 hashes to link each shard's old head; and three signatures for each cell.
Groups, accounts, and all computing count as free. The real restore has 270 KB and a second request for its groups. The floor does not pace its responses, so its tail could be lower still.

## Release 0.3.0

The first runs with all ten nodes. The log's hashes were partly not in the kernel's cache, which cost a node 200 to 1,900 disk reads/s in the headline and up to 5,300 in the instant herd.
Each cell is the median, 90%, p99 and the last, in ms from a restore's schedule.

| | The headline | The instant herd beside the fleet | The instant herd alone |
| --- | --- | --- | --- |
| First request sent | 18, 46, 148, 502 | 453, 684, 823, 877 | 330, 492, 700, 782 |
| Last response | 59, 123, 268, 721 | 5,112, 7,995, 9,306, 9,699 | 2,015, 3,047, 3,637, 3,932 |
| **Ready** | 62, 127, **272**, 721 | 5,112, 7,995, 9,306, **9,699** | 2,015, 3,064, 3,637, **3,949** |
| **The floor** | 29, 75, **135**, 224 | 655, 1,155, 1,286, **1,475** | 561, 856, 1,196, **1,409** |
| Times the floor | **2.0** | **6.6** | **2.8** |
| A request's mean wait for admission, its round, its proofs | 0.1, 14, 5 | 1,928, 35, 37 | 940, 14, 29 |

Until 90% were ready, the mean of the ten nodes:

| | The headline | The instant herd beside the fleet | The instant herd alone |
| --- | --- | --- | --- |
| Computing in user space, cores of 8 | 1.8 | 2.4 | 2.3 |
| In the kernel, mostly sending | 2.1 | 2.3 | 1.9 |
| Waiting for the disk; the disk's busy share | 0.1; 26% | 0.1; 31% | 0.0; 39% |
| Idle | 3.1 | 2.1 | 2.7 |
| Stolen; the highest | 0.7; 1.5 | 1.1; 2.2 | 1.0; 2.3 |
| MB/s sent; thousand packets/s | 61; 57 | 88; 62 | 113; 37 |

**Why the last were last.** In the headline, the slowest 1% had the same requests and bytes as all others. They spent 209 ms before their first request, against 25, and 40% of them were on one load machine
of 32. In the instant herd, all of the slowest 1% used node 6, which served a third of all restores and lost 1.8 cores to steal. They made 14.5 requests instead of 7.3, so they had also been repeated.
Alone, all of them were on the load machine that lost 2.3 of its 4 cores.

So in the headline the machines mostly wait, for the tunnel and for stolen CPUs. In the instant herd, restores wait in the admission queue while two cores of a node are idle.

## What makes a round slow

A probe on each node's host sent an empty round to the probes of two peers every 20 ms. It shares the host and the link with the node, but no thread or socket. Means over the nodes, in ms:

| | The bare round | A restore's first trip in the node |
| --- | --- | --- |
| The headline without writes | 4.1 | 4.6 |
| The instant herd alone | 10.1 | 11.9 |
| The headline | 7.2 | 12.9 |
| The instant herd beside the fleet | 16.9 | 28.6 |
| The fleet, in a cell of which one member lost 4.9 cores | 40 | 62, in 32 samples |

- **The link sets it, and steal multiplies that.** The bare round takes 2 ms in a quiet cell, and 27 ms in the instant herd's cell with the most steal. The tunnel's main thread was 56 to 80% busy at 50,000 to 80,000 packets/s.
- **Threads do not.** Without writes, the node adds 0.5 to 1.8 ms to the bare round. Its core thread ran for 0.3 to 0.4 of the time, and waited 0.2 to 0.3 for a CPU.
- **Socket buffers do not.** In 1,057 of 1,076 samples of three nodes' peer sockets under load, no byte was unsent. The queueing discipline had a backlog in 9 of 1,384 samples, so a packet priority could not help.
- **Writes raise it to 1.7 or 1.8 times the bare round.** A signer must have applied the proposed head, so it probably waits for Raft's commit to reach it. That was not measured by itself.

## After the new admission and warm-up

*New* is `93a9fca8` with the restores' weight raised from 12 to 36, for the disk queue too. **The final weights, and the fixes of `2d2b9bdf`, did not run on these machines.**
Each column is the median run of three. A restore now waits for its admission before its first request.

| | The headline | The instant herd beside the fleet |
| --- | --- | --- |
| First request sent | 23; 53; 115; 234 | 1,761; 3,195; 3,785; 4,080 |
| Last response | 84; 154; 253; 434 | 2,392; 3,588; 4,178; 4,293 |
| **Ready** | 87; 156; 254; 434 | 2,392; 3,604; 4,194; 4,325 |
| **The floor** | 18; 45; 143; 1,032 | 500; 778; 1,114; 1,343 |
| A request's mean wait for the window, its round, its proofs | 0; 22; 2 | 80; 36; 9 |
| The bare round | 12 | 17 |
| Computing in user space, cores of 8 | 1.6 | 2.5 |
| In the kernel, mostly sending | 1.9 | 2.2 |
| Waiting for the disk; the disk's busy share | 0.1; 24% | 0.1; 20% |
| Idle | 3.1 | 2.4 |
| Stolen; the highest | 1.2; 3.2 | 0.8; 2.7 |
| MB/s sent; thousand packets/s | 63; 54 | 132; 65 |

**Why the last were last.** In that headline, 92% of the slowest 1% used the node that lost 3.2 cores, which served 30% of all. In that instant herd, all of them used the node that lost 2.7 cores. They had no more requests or bytes than others.

| | Required | 0.3.0 | New |
| --- | --- | --- | --- |
| Runs without a failed call: the headline, and with one and two survivors on half of their cores | all | 8 of 9 | **Missed:** 8 of 9 |
| The headline's p99, against the floor | 2 | 1.0, 1.6, 1.3 | 1.8, **35**, 1.8 |
| The instant herd's last restore, against the floor | 2, and no timeout | 3.9, 2.7, 5.4 | **Missed:** 3.2, 2.6, 6.1; no restore timed out |
| Revocations' p99 meanwhile, against the new build's without a herd (105 to 119 ms) | 3 | 4.2, 4.0, 3.7 | **Missed:** 3.0, 3.1, 18 |
| The median p99 of a cold herd, against a warm one | 3, and no timeout | 5.7; check calls failed in every run | 2.1; no restore timed out, but **843 check calls did in one run** |

**These runs show a gain only for the cold start.** Steal decides the other rows, and three runs do not separate the builds there. The instant herd took a tenth and a quarter less time in two pairs, and a third more in the last, where the new build's nodes lost twice as many cores.
Release 0.3.0 lost restores in two of its seven instant herds beside the fleet, one of them with nine nodes. The new admission lost none in the seven runs that had a warm log and its moves enabled.

In the new build's failed headline, the hosts took 5.0 to 5.4 cores of one member for 8 s, and 3.1 to 3.7 of another in the same cell. The bare round then took up to 0.7 s. Release 0.3.0 failed likewise, with 4.7 cores stolen from the one node of its cell that was not confined.

### Every run

The builds alternated in this order on the same data, each after a restart. † is an earlier run. Times are in ms. Steal is in cores, averaged until 90% were ready. *Slow* runs confine node 1, or nodes 1 and 3, to four cores.

| Scenario | Build | Median, p99, last | Floor: p99, last | Failed restores, check calls, writes | p99 of checks, revocations | Elections | Steal of nodes 1 to 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| headline | 0.3.0 † | 60; 326; 1,106 | 148; 1,286 | 0; 0; 0 | 251; 210 | 0 | 0.5 0.2 1.7 0.4 0.8 1.3 1.2 1.1 1.3 0.3 |
|  | 0.3.0 | 87; 218; 330 | 224; 1,130 | 0; 0; 0 | 234; 207 | 5 | 0.4 2.6 1.1 1.0 0.6 2.0 0.2 0.3 0.5 0.3 |
|  | **new** | 39; 161; 498 | 89; 391 | 0; 0; 0 | 216; 126 | 0 | 0.7 0.7 0.6 0.3 0.6 0.6 0.4 0.1 2.1 0.1 |
|  | 0.3.0 | 60; 223; 844 | 141; 494 | 0; 0; 0 | 266; 185 | 0 | 0.6 2.0 0.9 0.2 0.7 0.8 0.8 0.6 2.6 0.4 |
|  | **new** | 93; 3,555; 7,242 | 102; 1,057 | 0; 1,740; 48 | 8,225; 3,293 | 9 | 1.5 2.5 2.2 0.9 1.1 0.1 0.5 0.4 1.6 0.1 |
|  | 0.3.0 | 46; 135; 934 | 106; 1,057 | 0; 0; 0 | 112; 98 | 0 | 0.5 0.4 0.7 0.4 0.5 0.5 0.3 1.0 1.3 2.8 |
|  | **new** | 87; 254; 434 | 143; 1,032 | 0; 0; 0 | 424; 251 | 0 | 1.5 1.1 3.2 0.5 1.9 0.1 0.6 1.6 1.0 0.4 |
| one-slow | 0.3.0 † | 132; 528; 893 |  | 0; 0; 0 | 3,621; 655 | 0 | 2.6 0.4 1.7 0.6 0.3 1.3 2.3 0.7 2.3 0.9 |
|  | 0.3.0 | 82; 367; 643 |  | 0; 0; 0 | 1,196; 332 | 0 | 1.3 0.7 2.1 1.0 1.5 2.2 0.1 0.3 1.6 0.1 |
|  | **new** | 63; 210; 510 |  | 0; 0; 0 | 377; 167 | 0 | 1.1 0.3 0.8 1.3 1.4 1.2 0.2 3.0 0.4 0.9 |
|  | 0.3.0 | 116; 385; 1,540 |  | 0; 0; 0 | 2,261; 371 | 8 | 0.4 0.2 3.4 0.4 0.4 0.2 0.8 4.0 2.4 0.1 |
|  | **new** | 99; 326; 639 |  | 0; 0; 0 | 1,475; 299 | 0 | 1.0 1.3 3.2 0.7 0.7 1.2 0.3 0.4 1.6 0.4 |
|  | 0.3.0 | 49; 188; 432 |  | 0; 0; 0 | 220; 155 | 0 | 0.1 0.5 1.1 0.2 0.2 0.3 1.7 2.5 0.9 0.8 |
|  | **new** | 56; 317; 823 |  | 0; 0; 0 | 1,483; 221 | 0 | 0.4 0.7 0.3 1.1 1.8 0.1 0.9 1.8 1.7 0.7 |
| two-slow | 0.3.0 † | 51; 167; 399 |  | 0; 0; 0 | 151; 122 | 0 | 0.9 0.2 1.0 0.4 0.5 0.4 1.1 1.0 1.4 0.2 |
|  | 0.3.0 | 58; 248; 506 |  | 0; 0; 0 | 416; 210 | 8 | 1.0 0.6 1.2 0.9 0.3 0.3 0.2 1.0 2.7 0.8 |
|  | **new** | 54; 188; 516 |  | 0; 0; 0 | 152; 152 | 0 | 0.5 0.4 0.1 0.2 1.8 1.5 0.6 1.7 0.5 0.2 |
|  | 0.3.0 | 130; 4,293; 4,456 |  | 0; 13,941; 165 | timeout; 3,342 | 0 | 0.7 3.1 1.8 0.4 0.0 0.5 0.6 2.0 0.7 0.1 |
|  | **new** | 103; 344; 655 |  | 0; 0; 0 | 4,080; 561 | 4 | 0.8 1.9 2.7 0.2 0.9 1.5 0.3 0.7 3.4 0.8 |
|  | 0.3.0 | 56; 181; 391 |  | 0; 0; 0 | 181; 141 | 0 | 0.6 0.2 0.9 0.2 1.6 0.3 1.0 1.3 0.9 0.5 |
|  | **new** | 84; 259; 444 |  | 0; 0; 0 | 506; 241 | 4 | 0.4 0.1 1.6 1.1 1.6 0.6 0.3 2.2 1.2 4.7 |
| instant | 0.3.0 † | 4,325; timeout; timeout | 1,884; 1,982 | 885; 0; 0 | 5,177; 705 | 0 | 0.4 1.1 3.6 0.2 0.0 1.5 3.6 0.4 1.4 0.1 |
|  | 0.3.0 | 2,818; 4,686; 4,784 | 1,065; 1,229 | 0; 0; 0 | 1,065; 442 | 0 | 0.8 0.4 0.3 0.1 0.1 0.4 0.5 0.7 2.3 0.2 |
|  | **new** | 2,392; 4,194; 4,325 | 1,114; 1,343 | 0; 0; 0 | 3,195; 313 | 0 | 1.1 0.1 0.3 2.7 0.4 0.3 0.5 1.3 0.7 0.6 |
|  | 0.3.0 | 3,408; 5,210; 5,374 | 1,540; 1,974 | 0; 0; 0 | 1,868; 446 | 0 | 2.1 0.6 0.1 0.3 0.1 2.4 1.9 0.3 2.0 0.0 |
|  | **new** | 2,392; 3,981; 4,162 | 1,303; 1,614 | 0; 0; 0 | 3,506; 342 | 0 | 0.8 0.9 1.1 2.3 0.8 0.1 0.4 0.1 0.4 0.3 |
|  | 0.3.0 | 3,588; 6,521; 6,717 | 1,090; 1,245 | 0; 0; 0 | 2,163; 440 | 0 | 1.2 1.2 1.2 1.1 0.5 0.1 3.3 1.2 0.5 0.9 |
|  | **new** | 3,441; 7,799; 8,847 | 1,294; 1,450 | 0; 2; 0 | 7,995; 2,146 | 6 | 1.8 1.8 0.9 3.6 1.2 2.7 2.7 1.1 2.4 4.2 |
| cold | 0.3.0 † | 208; 885; 1,155 |  | 0; 90,998; 9 | timeout; 1,925 | 0 | 1.1 0.3 3.2 0.3 0.2 0.9 0.3 0.9 1.3 0.5 |
|  | 0.3.0 | 183; 1,245; 1,778 |  | 0; 42,432; 0 | timeout; 1,712 | 0 | 0.5 0.8 1.9 0.2 1.1 0.2 0.1 0.1 1.8 0.1 |
|  | **new** | 86; 549; 1,130 |  | 0; 0; 0 | 1,012; 311 | 0 | 0.5 0.1 0.1 0.7 1.4 1.0 0.6 1.3 2.7 0.4 |
|  | 0.3.0 | 268; 1,720; 3,506 |  | 0; 86,041; 38 | timeout; 2,376 | 0 | 0.7 2.4 0.9 0.4 0.6 0.2 0.9 0.8 2.3 0.3 |
|  | **new** | 67; 424; 758 |  | 0; 0; 0 | 483; 255 | 16 | 0.3 0.2 1.1 0.1 0.3 1.0 0.7 1.1 1.6 0.5 |
|  | 0.3.0 | 178; 483; 758 |  | 0; 3,872; 0 | 7,766; 338 | 0 | 1.1 0.2 0.6 0.2 2.2 0.9 0.2 1.3 0.8 0.3 |
|  | **new** | 164; 545; 918 |  | 0; 843; 0 | 7,209; 344 | 0 | 0.4 0.8 1.4 1.1 1.0 1.6 0.9 1.3 1.2 0.7 |

### Settings of the admission

[The switches](../experiments/call-admission-switches.patch) on `4903626f`, in instant herds beside the fleet, with two runs each.

| Setting | The last restore, s | The floor's | The highest steal |
| --- | --- | --- | --- |
| A weight of 12 | 5.5; 6.5 | 1.7; 4.8 | 3.2; 4.4 |
| **A weight of 36** | 4.8; 4.0 | 2.0; 1.2 | 2.2; 1.8 |
| 12, and no moves to other nodes | 10% timed out; 7.9 | 1.2; 2.2 | 4.0; 3.6 |
| 36, and no moves | 37% timed out; 6.9 | 10.0; 1.5 | 4.7; 4.0 |

The higher weight also had the least steal, so its gain is uncertain. With the moves, a node that lost 4.4 cores sent 10 MB/s and its peers 155, and no call failed. After one run on quiet hosts we had wrongly concluded that they do not pay.
Single runs of an earlier build with a partly cold log took 7.2 s by default, 8.2 s with a delay limit of 120 ms, and 6.6 s with eight windows of admitted work. One that ignored the sockets' wait lost 29%, but three nodes had lost over three cores.

## What stands in the way

- **Every round needs all three survivors**, so one VM that loses five cores stops its cell, whatever the admission does. Only more voters can change that.
- **The instant herd is near the limit of these VMs for its present cost.** A node sends 130 MB/s on average, while the floor needs two thirds of a restore's bytes and no CPU. A restore costs the servers about 8 ms with a cold log, and the fleet alone takes 3.4 cores of each.
- **A cold log costs up to half as much CPU again**, and a deployment with weeks of hashes always has one.

## Mistakes

- A slower node of the cell with four members fell behind the load and took one snapshot after another, as [before](full-size.md). We removed it, and rebuilt it after the load, in under 9 minutes.
  The runs in between showed that with a zone and one more node silent, over a tenth of 0.3.0's restores wait about 200 ms before their first request.
- The cold runs evicted the log's hashes for all later ones, and the preparation warms only one node of a cell. That raised the servers' CPU time in an instant herd from about 130 s to 200.
  The script now reads the hashes after each restart. A deployment whose hashes exceed its memory has the cold figure.
- The probe first held a lock while it read `/proc`, and reported trips of a second on loopback.
