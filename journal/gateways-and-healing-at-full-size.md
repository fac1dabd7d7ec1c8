# Gateways and healing at the headline's rates

## Questions
One machine of 32 cores carries neither the headline's fleet nor its links. So these need separate machines:

1. Does the headline fail any call when the fleet goes through gateways, and what is its p99 beside the direct route?
2. Does it still finish on 16 cells with the same cores, where release 0.3.0 lost 61% and 78% of the restores?
3. How long does a cell take to regain five voters when a zone is lost under that load, and which calls fail meanwhile?

The smallest cluster for all three has 15 servers of 8 cores, the six spares that replace one zone, and 24 load machines of 4 cores, with 50 million records.

## Method
[`reference.py`](../benchmarks/reference.py) ran the headline with builds of `cb896655` and of a commit a few minutes later, without LTO. The VMs' hosts were busy: servers lost 0 to 5.2 of their 8 cores, and a bare trip to a majority took 6 to 44 ms on average.
**Each row is one run**, so only the large differences count. No answer was wrong.

| Cells, voters alive | The fleet's route | Restores: failed; p50/p99 ms | Fleet's checks: failed; p50 ms | Fleet's writes: failed |
| --- | --- | --- | --- | --- |
| 3, 10 | gateways, as first built | 0; 72/258 | **85%** | 24% |
| 3, 10 | direct | 0; 215/2,540 | 3.8%; 248 | 0.01% |
| 3, 15, with a zone lost in the run | direct | 0; 467/3,064 | 9.2%; 1,294 | 0.2% |
| 3, 15 after healing | direct | 0; 157/754 | 1.5%; 115 | 7 calls |
| 3, 15 after healing | gateways, with a window of at least 24 MiB | 0; 102/2,982 | 0.7%; 987 | 0.1% |
| 16, 53 on the same ten servers | the same, also for restores | **93%** | **91%** | 44% |

Restores went direct on three cells. The first row's are fast because the fleet had collapsed. **No row meets the headline**, and the floor itself failed calls in the last two.

## The collapse of gateways
Each node had three idle cores, while 6,000 calls waited for its window of calls and 100 to 500 were open. That window shrank whenever calls took 50 ms longer than the fastest. A call takes two or three trips to the cells and a wait for its round,
100 to 200 ms on these links, whatever the window. So the window fell to its minimum of 2 MiB, and the queue then served calls that were about to expire. On loopback the trips take no time, so no test had shown it.

The fleet simulator reproduces it at a sixteenth of the size, with three cells, `--route gateway` and `--host-delay 800us`. One seed each:

| Least window, MiB; tolerated delay | Headline: failed checks; p99 ms | Instant herd: failed checks, and revocations; restores' p99 ms | Goodput at 750,000 checks/s |
| --- | --- | --- | --- |
| 2; 50 ms | 69% | 74%, 0; 6,488 | 42,000 |
| 2; 300 ms | 0; 299 | 36%, 0; 7,908 | 275,000 |
| **8; 300 ms** | 0; 393 | 32%, 0; 6,854 | 279,000 |
| 16; 300 ms | 0; 299 | 21%, 0; 6,944 | 267,000 |
| always 32 | 0; 278 | 53%, **1.6%**; 8,806 | 262,000 |

The tolerance matters, and the minimum hardly does. A fixed window fails revocations. I chose 8 MiB as a margin for stolen CPUs. That setting has not run on separate machines.

## Sixteen cells
Ten servers ran 53 nodes, whose tunnels carried up to 123,000 packets/s, against about 45,000 with three cells. A bare trip then took up to 1.3 s on average, the cells held 63 elections, and 61% of the clients' requests were retries.
Gateways cut the clients' requests, but not the packets of replication: 30,000 writes/s in 16 cells fill far smaller appends. I have not separated those from the retries. Both need counts before the next run.

## Healing
The zone was cut off 10 s into the herd. The last spare was promoted after 9 s in one cell, 11 s in the second, and **30 s** in the third, where a remaining voter had lost five cores. Calls were already failing before the cut, so the run cannot show whether healing fails any.

Before the cut, the policy replaced two voters as slow, by spares whose hosts turned out to be as slow. One of the retired voters was ready again in time to replace a lost one.
