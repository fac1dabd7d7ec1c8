# The tail of checks on loopback

## Problem

One cell's share of 1 million checks/s ran on one 32-core VM:

```sh
freshledger-bench checks --shards 21 --rate 333000 --batch 21 --clients 12 --write-rate 10000 --duration 6s \
    --server-cpus 0-19 --client-cpus 20-31
```

Its p99 was 35, 32 and 56 ms. With fewer cores, `0-14` and `15-23`, it was 18.9, 18.7 and 19.5 ms. `66544a6` had the same
tail as `c7ad605` (38, 43 and 57 ms against 40, 40 and 31), so the overload work had not caused it.

## Method

Two AMD EPYC VMs with nothing else on them, one for each table, at commit `7b9d10f`. The rows of a table alternated, three
times. Counters come from `/proc`, over about 4 s of each run. No answer failed or was wrong. The second VM ran a build with
the switches of [check-cost](check-cost.md#second-attempt), all off.

## Wrong guesses

| Guess | Change to the command | p99, ms |
| --- | --- | --- |
| | none | 38, 76, 42 |
| | CPUs `0-14` and `15-23` | 10.6, 10.9, 10.8 |
| Five nodes with 16 client threads each are too many | `clients.thread_count=4`, `storage.apply_thread_count=2` | 46, 76, 43 |
| The allocator returns memory and faults it in again | `MIMALLOC_PURGE_DELAY=-1` | 37, 70, 32 |
| The first access to a huge page takes milliseconds | `MIMALLOC_ALLOW_THP=0` | 48, 40, 44 |
| The load generator is the cause | `--processes 9`, on the same 12 CPUs | 11.9, 36, 10.6 |

The host was not the cause either. Two of the first row's runs had a steal time of 0.02 CPUs or less, as did the second row's.

The last row changes nothing in the nodes, and leaves three of the load generator's CPUs free.

## Cause

These VMs have one disk queue, and CPU 31 received all of its interrupts. With five WALs syncing, it was 51 to 52% busy
with no process assigned to it. The load generator runs one single-threaded process for each of its CPUs, and each needs
about 73% of a CPU. The process on CPU 31 therefore fell behind its schedule until the kernel moved it, and in an open loop
that delay counts as latency.

| `--server-cpus` | `--client-cpus` | CPU 31 runs | Its use, % | Median, ms | p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `0-19` | `20-31` | load | 98, 98, 99 | 6.1, 5.2, 5.5 | 39, 35, 64 | 29, 27, 47 |
| `0-14` | `23-31` | load | 98, 99, 100 | 6.1, 5.8, 6.3 | 340, 73, 242 | 200, 53, 132 |
| `12-31` | `0-11` | nodes | 89, 86, 84 | 5.4, 5.1, 5.2 | 18.2, 11.8, 10.9 | 24, 19, 22 |
| **`0-18`** | **`19-30`** | neither | 51, 52, 52 | 5.6, 5.3, 5.2 | **9.7, 8.9, 8.5** | 10.4, 9.4, 11.1 |

The second row uses 24 cores and has the longest tail, and the third uses all 32 and has a short one. So the number of cores
was only correlated with the cause: the smaller sets had happened to omit CPU 31.

## Decision

The product is unchanged. Measurements with writes leave the disk's interrupt CPU out of both sets, as
[the tool's page](../docs/reference/benchmark-tool.md) now says.

The tool does not do that by itself: it would have to map a directory to its device's interrupts, and a disk with a queue for each
CPU has no such CPU.

## Not measured

- Other runs with writes and `--client-cpus 8-31`, or with all cores shared, also had load on CPU 31.
- The third row suggests that a node's write p99 doubles if it shares a CPU with the interrupts. Here that CPU served five
  nodes. Whether it matters with one node on a machine is not known.
