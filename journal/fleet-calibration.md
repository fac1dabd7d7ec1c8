# Calibrating the fleet simulator

## Problem

On real machines [the fleet makes every round trip three to five times longer](restore-waits.md), and a restore about three times. In the simulator's default model,
with today's requests, the bare round trip rose from 2.5 to 2.8 ms and the median restore from 23 to 29 ms. It had three defects.

- **Its only delay that grew with load was the queue of a link.** That is small until the link saturates, and then large. Without the account filter, a sixth more requests
  took the herd's p99 from 71 to 416 ms.
- **Its links were too slow.** A real node answers 42,000 bare requests/s without a queue, which would take 84% of the model's link. So moving the clients of a stopping node saturated the two others.
- **It never activated the account filter.** It sent 105,000 requests/s. With the filter it sends 93,000 including the herd's, and the real fleet sends 91,000.

## Method

```sh
run="freshledger-fleet-simulator --calibrated --trace --scale 8 --warmup 6s --cooldown 0s"
reference="--cells 3 --working-set 256 --records 50000000 --check-rate 250000 --write-rate 30000"
$run headline $reference                   # the trace, with either rate or both set to 0 for its other rows
$run headline $reference --account-filter  # slow-node instead of headline has all zones up
$run slow-node-zone-down --account-filter --clients 4000 --check-rate 150000 --load-hosts 6  # one cell, also with --slowdown
```

Times are in ms. A herd has 200 restores, so its p99 is the third slowest. The cell's load is that of [another experiment](floor-exchange.md#measurements), and its six load hosts are a guess.
The trace is of `dddd2cd`, whereas the simulator ran the code of `8b12a53`, whose restores make fewer trips beside writes. The measured rows come from different sets of VMs.
The build for these runs skipped the arithmetic of signature checks, which saves real time only.

## Options

| Model | Result | |
| --- | --- | --- |
| A link pays 50 µs for each batch of packets from or to one machine ([patch](../experiments/fleet-model-variants.patch)) | At scale 1 with a warmup of only 3 s, the bare trip took 9 to 15 ms and a round's first trip 1.5 to 4 times that. The trace has 1.1 to 1.6 times, so load machines are delayed about as much as nodes. | rejected |
| The shared hosts delay each packet in proportion to the whole deployment's packet rate | The bare trip matched beside checks and beside writes. With both, the links saturated: a herd p50 of 160. | kept |
| That, with links of 200,000 packets/s | The tables below. | kept |
| On one core, the core thread waits up to 3 ms for a client thread's time slice (the same patch) | Herd p50 of 33, 34 and 31, against 32, 33 and 34 without. The clients have left, so it seldom waits. | rejected |

Two parameters are fitted: the hosts' delay, of which we tried 400 and 600 µs, and the link's packet rate, of which we tried two values. The path and the 6 ms of a new client are taken from the trace of the
herd alone, and the 50 µs of a wakeup from [machine-limits](machine-limits.md). One stall in 750 packets is about the default's 60 a second on a loaded node.
The first four rows below set the parameters. No parameter was tuned to the other five, but we had seen the cell's rows saturate before we doubled the packet rate.

## Results

Each cell is measured / default model with seed 1 / **calibrated model**, the median of seeds 1 to 3. [The manual](../docs/internals/testing.md#fleet-simulator) has further columns.

| | Herd p50 | Herd p99 | Bare trip p50 | Bare trip p99 | Check p99 |
| --- | --- | --- | --- | --- | --- |
| alone | 17 / 23 / **23** | 40 / 41 / **57** | 1.5 / 2.5 / **1.4** | 3.0 / 7.7 / **5.7** | |
| checks | 26 / 26 / **38** | 87 / 65 / **68** | 3.5 / 2.7 / **3.7** | 11 / 9.6 / **13** | |
| writes | 42 / 26 / **36** | 129 / 56 / **70** | 3.1 / 2.6 / **2.9** | 9.5 / 8.8 / **9.7** | |
| both | 64, 82 / 95 / **58** | 130, 174 / 416 / **119** | 5.4, 7.2 / 5.2 / **5.6** | 13, 20 / 108 / **14** | |
| both, with the filter | 69, 85 / 29 / **51** | 134, 170 / 71 / **93** | | | |
| all zones up | 43 / 25 / **49** | 102 / 56 / **89** | | | 87 / 56 / **71** |
| one cell | 32 / 26 / **28** | 70 / 47 / **55** | | | 56 / 58 / **65** |
| one core | 41 / 29 / **33** | 115 / 65 / **72** | | | 126 / 80 / **118** |
| stops | 58 / 137 / **74** | 103 / 258 / **114** | | | 117 / 552 / **158** |

At scale 1 the herd alone has 16 and 24, and its bare trip 1.5 and 2.7. At scale 2, "both, with the filter" has 54 and 110.
As on machines, fsync does not matter: with a sync of 50 µs the cell's herd p50 is 27.9 instead of 28.3. The spacing of rounds was not simulated.

Each row below removes one thing from "both, with the filter". The last four are upper bounds for a change to the product.

| Without | Herd p50 | Herd p99 | Check p99 |
| --- | --- | --- | --- |
| nothing | 51, 50, 52 | 91, 93, 112 | 84, 91, 92 |
| the hosts' delay | 26 | 73 | 63 |
| stalls | 47, 47, 47 | 59, 61, 61 | 56, 57, 58 |
| the cost of empty acknowledgements on clients' connections | 43, 43, 42 | 93, 82, 96 | 66, 67, 62 |
| the cost of those between nodes | 49 | 103 | 99 |
| the cost of all packets between nodes | 44, 44, 45 | 94, 77, 105 | 63, 60, 85 |
| half of the cost of bytes | 49 | 106 | 96 |

So the hosts' delay sets the herd's median, and stalls set its p99. Fewer packets lower the median and the checks' p99, but not the herd's p99 beyond the spread of the seeds.
The CPU time of wakeups had no clear effect on the row with one core: a herd p50 of 33 with and without it. It stays because it was measured.

## Tests

The calibrated model has faster links and shorter idle paths, so the existing tests keep the default one. A new test checks the rise of the bare trip, and fails without the hosts' delay.
We ran the 25 existing scenario tests once on the calibrated model, and four failed. [The last three were traced later](slow-nodes-in-overload.md).

| Test | Result |
| --- | --- |
| `overload_keeps_queues_bounded_and_never_stops_commits_or_signing` | It expects over half of the overload's calls to fail, and 40% did. Its capacity is the default model's. |
| `fleet_recovers_from_random_disturbances` | Seed 4 had four elections without a fault. |
| `clients_of_a_slow_node_wait_at_most_twice_as_long_as_others_while_a_zone_is_down` | With one core, their p99 was 208 against 82, at equal medians. |
| `nothing_moves_while_all_nodes_are_slow` | The avoided share reached 20%, against a limit of 10%. |

## Open

- A lost zone costs the simulated median 2 ms, and the measured one 26 ms or more in single runs. A real node's delay probably depends on its own load too.
- One core costs the simulated herd a third of its p99, and the measured one two thirds. The match of its check p99 is chance: the seeds gave 118, 44 and 119.
- The model assumes that packets load the hosts. The measurements do not separate them from busy cores, and one run at a third of the fleet's rate was no faster.
- Responses have a fifth more bytes than the real ones: 545 against about 450 MB/s with the herd.
- A stage's time holds its waits but not its own CPU time, so `dispatch` is 0.1 ms instead of 0.2 to 1.2.
- Instant herds and overloads were not compared with measurements.

## The calibrated model beside the measurements

- The machines share their hosts. A packet waits a mean of 0.4 ms for each 100,000 packets/s of the whole deployment, beside a path of 0.4 to 0.8 ms.
- A packet takes 5 µs on a link. A machine stalls once in 750 packets, so an idle one rarely does.
- Waking a thread costs 50 µs of CPU time, and a new client needs 6 ms before it connects.

`--trace` adds the bare round trip and the [stage times](../docs/internals/architecture.md#load-control) of restores to the summary.
Each cell below is **measured / simulated**, in ms: one or two runs on machines, and the median of three seeds with
`--calibrated --trace --scale 8 --warmup 6s --cooldown 0s`. A zone is down unless the row says otherwise. The parameters were set from the rows marked †,
which are of `dddd2cd`. The others have `--account-filter`.

| | Herd p50 | Herd p99 | Bare trip p50 | Median in a node | Check p99 | Write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Reference deployment, the herd alone † | 17 / 23 | 40 / 57 | 1.5 / 1.4 | 2.5 / 1.8 | | |
| With checks † | 26 / 38 | 87 / 68 | 3.5 / 3.7 | 5.8 / 7.2 | | |
| With writes † | 42 / 36 | 129 / 70 | 3.1 / 2.9 | 12 / 8.8 | | |
| With both † | 64, 82 / 58 | 130, 174 / 119 | 5.4, 7.2 / 5.6 | 20, 22 / 18 | | |
| With both and the account filter | 69, 85 / 51 | 134, 170 / 93 | | | | |
| The same with all zones up | 43 / 49 | 102 / 89 | | | 87 / 71 | 81 / 79 |
| One cell | 32 / 28 | 70 / 55 | | | 56 / 65 | 95 / 68 |
| With `one-core` | 41 / 33 | 115 / 72 | | | 126 / 118 | 160 / 103 |
| With `stops` | 58 / 74 | 103 / 114 | | | 117 / 158 | 182 / 150 |

The model understates the cost of a lost zone and of one core. Scale 8 adds 7 ms to the lone herd's median, and a p99 can differ more than twofold between seeds.
The hosts' delay was not measured beyond 31 machines.
