# What the fixes since 0.4.0 cost a single check or write

`freshledger-bench checks` and `writes`, each with `--duration 6s --records 200000`: 1,000 concurrent callers and five nodes on one idle machine of 32 cores. Release builds of 4a326682 and 71aac251 alternated.

| | 0.4.0 | With the fixes | Ratio of the medians |
| --- | --- | --- | --- |
| Checks/s | 382,380; 368,404; 374,426 | 356,059; 382,578; 366,336 | 0.98 |
| Writes/s | 57,508; 56,141; 57,230 | 56,619; 56,954; 56,698 | 0.99 |

The ranges overlap, and no call failed. These callers set no deadline and move nothing.

`experiments/move_costs.py` ran after each of them, but I kept only the end of its output, which is the nodes' logs. So moves have only the single runs in
[late-move-into-deleted-folder](late-move-into-deleted-folder.md), [batch-plan](batch-plan.md) and [deep-batch-of-moves](deep-batch-of-moves.md).
