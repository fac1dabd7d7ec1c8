# Healing at full load

## Question
When a zone is lost in the headline, do all cells have five active voters within 30 s, and does any call fail? [The first run](gateways-and-healing-at-full-size.md) could not tell, because calls were already failing. One machine carries a fortieth of that load.
The smallest cluster has the 15 voters and the six spares of the surviving zones, of 8 cores each, and 24 load machines of 7.

## Runs
`5660eebe` ran the headline with 20 million records and all 21 nodes. The zone was cut off during the herd. Each run had a new ledger. **No call failed, and no answer was wrong.**

| Run | From the cut to five active voters in all cells, s | Restores: p50/p99/last ms | The longest gap of a shard's writes; checks, ms | Highest steals |
| --- | --- | --- | --- | --- |
| 1 | 11.6, until the last promotion | 58/**2,392**/3,047 | 468; 100 | 3.6, 3.4 |
| 2 | 11.4 | 52/440/2,458 | 503; 55 | 4.2, 2.7 |
| 3 | 12.9 | 50/420/2,834 | 496; 92 | 1.7, 1.4 |

The silence timeout takes 8 s of that. A cell's two replacements follow each other within 1.3 to 1.6 s. No slow voter was replaced before the cut; in run 2 one was due afterward, and no spare was left.
The three spares of the lost zone were not started.

## A restore with an old manifest waited for dead nodes
In run 1, the slowest 1% waited 2,366 ms before their first request, mostly after the healing. A restore waits an eighth of its remaining time for a cell without a connection, and two such waits take 2,344 ms.

A restored client knows only the old members. After a healing, a greeting no longer reports the two lost ones as down, because they are no members. If it also moves some clients away from the three survivors, those clients race only dead nodes.
Other calls return to the avoided node after 100 ms, but a restore's barrier still counted the cell as unconnected. A deterministic test showed that wait, and the barrier now follows the routing. **That this caused the tail of run 1 is inferred from its duration; the fix has not run on machines.**
