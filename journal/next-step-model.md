# The machines for 10 and 100 billion records

This is arithmetic on the unit costs of [the second target](second-target.md). **Nothing above 2 billion records or 12 cells with that data was run.**

## Unit costs

| Cost | Value | From |
| --- | --- | --- |
| A record of the hierarchy on a voter | 104 bytes of state; 145 of memory; 9 of log hashes | 188 million in 19.6 and 27.3 GB |
| A record in the archive | 115 bytes for each copy | [the loader](bulk-load.md) |
| A check on a gateway | 140 us, beside a fixed 1.6 cores; 5.3 KB sent | the difference between shares 0.1 and 0.3 |
| A check on the voters | 45 us, beside a fixed 2 cores each; 4.2 KB sent | the same, which steal makes uncertain |
| Twice the records | 5% more bytes | a restore has 1,143 KB at 100 million and 1,450 KB at 2 billion |
| A link | 175 MB/s | the fastest gateways |
| A restore's signatures | 7.7 for each cell | 92 on 12 cells |

## The model
The load is the second target's, 1.42 million checks/s with the herd. Links run at half of their rate, as the deployment guide advises. The whole state stays in memory.

| | 2 billion | 10 billion | 100 billion |
| --- | --- | --- | --- |
| A shard: records; state; memory | 31 million; 3.3 GB; 4.5 GB | 156 million; 16 GB; 23 GB | 1.6 billion; 163 GB; 227 GB |
| Voters | 60 of 32 GiB | **320 of 32 GiB**, or 160 of 64 | **320 of 256 GiB** |
| Gateways' bytes | 7.5 GB/s | 8.3 GB/s | 9.6 GB/s |
| Gateways, by their links | 86 | **95** | **110** |
| Gateways, by half of their 8 cores | 83 | about 90 | about 105 |
| A live voter sends | **149 MB/s**, too much | 31 MB/s, or 62 | 36 MB/s |
| A restore's signature checks | 92, or 2 ms | 490, or 11 ms; half on 160 voters | 490 |
| An empty spare's copy, at half of a link | 3.7 minutes | 3 minutes, or 6 | **31 minutes** |
| One copy of the archive | 0.23 TB | 1.2 TB | 11.5 TB |

## Which limit comes first
1. **The tail, at any size.** A restore already misses 500 ms at a third of the rates on 12 cells, with idle cores. On 64 cells it waits in each step for the slowest of 213 live voters instead of 40. More machines make that worse, so prefer fewer and larger voters, on hosts that withhold no CPU, with warm spares.
2. **The gateways' links and cores**, together. They grow with the load, and hardly with the data. Each of their workers also sends its own requests to every cell, so a voter's fixed 2 cores probably grow with them. Only 30 gateways were measured.
3. **The 64 shards**, at 12 billion records on machines of 32 GiB. Beyond that only larger machines help, or a state that is mostly on disk. At 100 billion a cell has one shard, whose single apply thread takes 470 writes/s and is no limit, but whose rebuild takes half an hour.
