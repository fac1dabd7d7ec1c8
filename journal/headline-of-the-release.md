# The headline of release 0.4.0

## Questions
1. With a billion records, does the state with its listing index fit the reference machines, and does a herd finish just after a restart?
2. On the same machines, alternately, how does the headline compare with release 0.3.0 and with the baseline?

Both need the ten live servers of the reference deployment, and 24 load machines.

## A billion records before the memory fix
`902f1a09` built the records in 5.2 to 7.5 minutes on each node. The largest cell had 344 million, in 23.4 GB of state, which left under 1 GB of these VMs' disks. One run each; no answer was wrong.

| | Restores: p50/p99 ms; none failed | Failed check calls | Resident memory, of 33.7 GB |
| --- | --- | --- | --- |
| The headline | 92/322 | 0 | 29.2 GB |
| 10 s after a restart of all live nodes | 463/1,262 | 6% | **30.1 GB** |

The cache had its default of 21 GB. Another 6 GB lay outside its accounting at rest, and 3 GB more under load. So the default cache now [stops growing when memory is short](node-memory.md).

**Wrong guess.** I gave each S3 server a second, smaller volume. It filled both evenly, so two builds failed when the smaller was full.

## Beside 0.3.0 and the baseline
The three builds alternated on the same ten servers, each with its own ledger of 50 million records. The release is `923030d2`. The control is `ab8da137` with its account filter and today's table of times. The baseline is `a28d9e2`, run by
[baseline_headline.py](../experiments/baseline_headline.py). Its tool sends no checks beside a herd, so it is compared in the scenario `no-checks`. In every run that measured it, a server lost 3.3 to 4.7 cores. No restore failed, and no answer was wrong.

| Three runs each | Restores' median, ms | Their p99 | Failed check calls, of 810,000 | Failed writes | Revocations' p99 | Servers' CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| **The headline: the release** | 192, 250, 182 | **586, 840, 1,106** | 30; 17,599; 0 | 0; 64; 0 | 860; 2,179; 643 | 734, 731, 729 |
| 0.3.0 | 155, 208, 162 | 1,245; 3,179; 1,106 | 4,937; 30,719; 0 | 4; 650; 0 | 1,004; 3,326; 1,057 | 661, 675, 699 |
| **Without checks: the release** | 86, 69, 106 | **245, 226, 320** | | 0 | 218, 182, 216 | 464, 472, 454 |
| The baseline | 782; 1,008; 326 | 2,753; 1,851; 1,393 | | 0 | | 786, 750, 726 |

The release's p99 is 0.47, 0.26 and 1.0 of 0.3.0's, and it fails fewer calls. **Its median is a fifth higher, and it uses 8% more CPU**, with the listing index. Two of its three runs failed calls, where none may.
Its p99 is 4 to 11 times lower than the baseline's.

## A billion records on the release
These ran on ten other servers, in this order. No answer was wrong. **The headline fails at this size on busy hosts.**

| | Restores: p50/p99 ms | Failed restores; check calls; writes | The floor: p99; last | Highest steal |
| --- | --- | --- | --- | --- |
| The headline | 623/3,326 | 2; **37%**; 0.9% | 877; 2,671 | 3.8 |
| The instant herd | 5,603/timeout | **22%**; 25%; 0.9% | 4,325; 5,308 | 4.5 |
| 10 s after a restart | 3,015/timeout | **14%**; 75%; 19% | | 2.3 |
| The headline again | 338/2,277 | 0; 7%; 19% | | 3.2 |

The first cell's disks filled in the third run or just after it, and it then took only revocations. That explains the writes of the last run, and I ended the series. Memory peaked at 30.3 GB, and the caches stopped at 19.3 to 21.1 GB.

The earlier commit passed the same headline on hosts that withheld at most 0.7 cores. **I did not run both on the same machines, so a regression between them is not excluded.** A smaller cache is one candidate.

## Where the time goes
The first headline of each size:

| A restore, ms: median, 90%, p99, last | 50 million records | A billion |
| --- | --- | --- |
| First request sent | 49, 143, 326, 946 | 122, 440, 2,359, 3,195 |
| Last response | 189, 367, 586, 1,548 | 619, 1,671, 3,310, timeout |
| **Ready** | 192, 371, **586**, 1,548 | 623, 1,671, **3,326**, timeout |
| The floor, with 187 KB against 298 | not measured | 47, 164, 877, 2,671 |
| A request's mean wait for admission, its round, its proofs | 2, 54, 4 | 35, 122, 48 |
| A server's cores until 90%: computing, kernel, disk, idle, stolen | 1.7, 1.8, 0.1, 2.7, 1.7 | 2.2, 2.2, 0.4, 1.9, 1.2 |
| MB/s sent; thousand packets/s | 55; 44 | 54; 49 |

With 50 million records the servers wait for rounds, which wait for starved voters. Of the slowest 1%, 83% were on one load machine that lost 3.8 cores.

With a billion, the state of 23 GB exceeds the cache, and each node read its disk 1,800 to 4,200 times a second. Proofs took 13 times as long, and the apply threads 0.8 cores. Of the slowest 1%, 94% used the node that lost 3.8 cores, whose disk was 76% busy.

## What stands in the way
- **The listing index took the slack of three cells at a billion records.** It makes the state 1.7 times as large, and each grant changes a random page of it, which the cache evicts first. Release 0.3.0 [held that size in memory](where-the-time-goes.md).
  Four cells, or 48 GiB, would hold it again by arithmetic; neither was run. An index that buffers its changes in sorted runs would remove the random reads, but changes the stored format.
- **With a zone down and no spares, a cell is as fast as its most starved voter.** No admission control gives that voter its cores back.
