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

## Mistakes

- A slower node of the cell with four members fell behind the load and took one snapshot after another, as [before](full-size.md). We removed it, and rebuilt it after the load, in under 9 minutes.
  The runs in between showed that with a zone and one more node silent, over a tenth of 0.3.0's restores wait about 200 ms before their first request.
- The cold runs evicted the log's hashes for all later ones, and the preparation warms only one node of a cell. That raised the servers' CPU time in an instant herd from about 130 s to 200.
  The script now reads the hashes after each restart. A deployment whose hashes exceed its memory has the cold figure.
- The probe first held a lock while it read `/proc`, and reported trips of a second on loopback.
