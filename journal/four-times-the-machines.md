# The load of four times the machines

## Question
Do 60 machines carry 2.5 times the load of 15 at the same p99, and should the further ones be voters or gateways? On one machine more nodes only divide the same cores, so this needs separate ones.
The smallest cluster has the 40 live servers, of 4 cores each, and 16 load machines of 7. The lost zone's nodes share three small machines.

## Runs
`reference.py` ran shares of the headline (`headline@SHARE`) on `e28518e4`, with 20 million records and a zone down. **Each row is one run, and the layouts did not alternate.** No answer was wrong.

| Machines, the lost zone's included | Share | Load machines | Restores: p50/p99 ms | Checks' p99 | Failed calls |
| --- | --- | --- | --- | --- | --- |
| 15 voters in 3 cells, direct | 0.3 | 16 | 34/143 | 116 | 0 |
| | **0.5** | 16 | 52/**234** | 168 | 0 |
| | 0.7 | 16 | 92/483 | 533 | 0 |
| 30 voters in 6 cells, and 30 gateways | 0.6 | 16 | 69/285 | 215 | 0 |
| | 1 | 16 | 99/533 | 381 | 0 |
| | 1.4 | 32 | 59/181 | 149 | 0 |
| | **1.8** | 32 | 77/**213** | 218 | 0 |
| 15 voters in 3 cells, and 45 gateways | 0.6 | 16 | 59/191 | 149 | 0 |
| | 1 | 16 | 74/688 | 399 | 0 |
| 60 voters in 12 cells, as gateways | 0.5 | 16 | 70/194 | 167 | 0 |
| The same, direct | 1 | 16 | 118/timeout | timeout | 750 restores, 130,310 others |

The lost zone's gateways were never started.

## Result
Six cells and 30 gateways carried 450,000 checks/s, 54,000 writes/s and 21,600 restores, **3.6 times the load of 15 machines at the same p99**. That is 2.6 times the highest load that I gave the 15, at under half of its p99.
The second figure is the safer one, because the small layout ran only with 16 load machines, and two of its servers lost up to 1.7 cores. I did not look for the large layout's limit. Its gateways had 2.8 of 4 cores busy, and its voters 2.5.

**Wrong guess.** I first read the 533 ms at the full headline as the servers' limit. Of the slowest 1%, 58% were on one load machine, which had lost half of its cores. With twice the load machines, 1.8 times that load was faster.

At 1.8, a gateway sent 57 MB/s with 2.8 busy cores, and each restore had one connection and one request. So run about one gateway core for each 8,000 checks/s of the fleet and the herd together.
