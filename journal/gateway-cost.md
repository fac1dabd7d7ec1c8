# What a check costs through a gateway

[The design](design-gateways.md) requires 0.45 of release 0.3.0's server CPU with 12 cells, and 1.1 with three. **Both are missed: 0.62 and 1.30.** Its limit of 1.3 requests for a call holds. [dependent-proofs](dependent-proofs.md) has later figures.

## Method

`freshledger-bench checks --records 1000000 --folder-share 0.9 --batch 16 --concurrency 1000 --clients 1000 --nodes N --route R --duration 6s --warmup 3s --server-cpus 0-11 --client-cpus 12-31`,
with release builds on a quiet machine of 32 cores. Server CPU includes the gateways. The loop is closed and has no writes. Runs of one build differ by up to 15%, and two such machines by 30%, so only rows of one table compare.

## Results

Commit `9a0cf7e9` and 0.3.0 ran alternately. Rows with a range are medians of three runs, and the others single runs. No call failed, and no answer was wrong.

| Cells | Build, route | Server us for a check | Client us | Checks/s | p50/p99 ms | Requests of a call | Bytes of a check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | direct | 37 | 58 | 320,091 | 47/108 | 2 | 2,157 |
| 1 | gateway | 70 | 41 | 169,784 | 93/156 | 1.00 | 1,997 |
| 3 | 0.3.0 | 53 (50 to 58) | 90 | 222,032 | 71/125 | 6 | 2,197 |
| 3 | direct | 61 | 97 | 196,712 | 78/164 | 6 | 2,251 |
| 3 | gateway | 69 (67 to 73) | 54 | 174,024 | 90/156 | 1.00 | 2,045 |
| 12 | 0.3.0 | 183 (171 to 197) | 299 | 67,432 | 222/373 | 22 | 2,563 |
| 12 | direct | 186 | 305 | 65,120 | 222/432 | 23 | 2,660 |
| 12 | gateway | 113 (112 to 121) | 161 | 105,397 | 149/287 | 1.00 | 2,235 |
| 64 | direct | 9,496 | 6,763 | 1,848 | 4,555/7,963 | 78 | 4,197 |
| 64 | gateway | 988 | 681 | 13,627 | 864/3,031 | 1.26 | 2,946 |

With 64 cells, 320 nodes share the 12 cores, so those rows show only the order of the routes. The direct route is cheaper for the servers up to three cells.
[Separate machines](gateways-and-healing-at-full-size.md) found a limit that loopback hides.

## Options, with 12 cells

Single runs, beside the table above:

| Setting | Server us | Checks/s |
| --- | --- | --- |
| No spacing of rounds | 129 | 93,800 |
| **Spacing of 6 times the queueing delay, two active rounds, 18 gateways** | 112 | 107,339 |
| Twice that spacing | 107 | 109,555 |
| One active round | 112 | 104,709 |
| 12 gateways | 107 | 109,912 |
| Two dedicated gateways among the 18 | 130 | 92,187 |

Only the first step exceeds the noise. Longer spacing, one round and fewer gateways cost latency or bandwidth on real links, so they were not taken. I have not explained the last row.

- **Rounds were too small.** A gateway that starts a round whenever a slot is free makes many, and their requests then slow the cells. Before spacing, on another machine, two active rounds cost 171 us, one 126 us, and two on nine gateways 119 us.
- **A fixed threshold for spacing was wrong.** It took any latency above 2 ms for a queue, and would have added about 100 ms to each call between zones. The threshold is now twice the fastest recent certification.
- **One thread was too few.** With one cell, a node's single gateway task stopped at 110,000 checks/s with idle cores. A voter now runs one for every three client threads, and a dedicated gateway one for every two.

## Where the time goes

With one cell, a call of 16 checks has 74 reads and costs about 1,100 us, against 600 us direct: each path is built by a cell, parsed and hashed by the gateway, and built again for the client.
The profile with 12 cells is flat. Copying, SHA-256 and allocation take 3 to 4% each, and the kernel's scheduling about 15%. Twelve cells add about 700 us: upstream requests at about 300 us each, their certification rounds, and the heartbeats of 60 nodes.

## Next

1. With 12 cells the target is about 1,320 us for a call, of which the cost with one cell already takes 1,100. So spacing cannot reach it, and a path must get cheaper. Try copying a proof's bytes unparsed where a call's paths do not meet, and reading a gateway's own cell without TLS.
2. Each level of folders and groups costs a request to each cell. A cell could follow the reads that stay within its shards.
3. Clients spend three times as much with 12 cells as with three, probably because a call has one certificate of three signatures from each cell.

## Wide checks never ended
In CI, 900 checks below 16 folders of 256 groups each hung on one cell until the test's timeout, with idle CPUs. The client had turned to a gateway because of the deep chain. There the checks of a round grew together past the cell's 64 MiB,
so it refused 8,151 of 8,167 items, and each retry did the same after a longer delay.

I first kept such checks on the direct route. The single checks then passed in 16 s, but a batch of 1,000 still reached the gateway and hung; I did not find out by which path. So a gateway at its bound now returns a check with over 64 reads undecided, and
the client takes its own steps within its own budget. That batch then passed in 34 s. I did not time the second change alone, or on several cells.

## Wide batches
A check now searches upward from its account beside many groups, so it takes about 13 reads instead of 768. A gateway still evaluated every grant in each step, and its client meanwhile moved the call to other gateways.
So a round that has read 65,536 grants returns its checks with over 64 grants undecided. Its memory bound now counts decoded entries too.

| 1,000 checks on two cells; debug build, loaded host, two calls | Direct | Gateway before | Gateway after |
| --- | --- | --- | --- |
| 3 folders of 256 groups | 1.1 s | 4.8, 2.0 s | 1.4, 1.3 s |
| 16 such folders | 5.3 to 6.1 s | 18.7, 13.8 s | 7.3, 10.6 s |

No item failed. With only the stricter memory bound, three folders took 18.3 and 4.4 s, and gateways refused items. I did not run 0.3.0 again.

## A first call took 210 ms
A client corks its last handshake message until its first request. A gateway's has a certificate, before which the node sends no greeting, so each upstream connect waited for the kernel's timeout. It is no longer corked.
