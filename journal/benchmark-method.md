# Benchmark method

A load generator can flatter the system in several ways, or add its own delay to the result. These
are the choices made against that. All figures here come from one 32-core VM that was shared and
busy (load average 50 to 120), so they rank options and are not results.

## Old heads for 12,000 clients

Each client needs 64 old heads. If many clients share a size, a node answers their consistency
proofs from the same cached blocks, and the herd looks cheaper than it is.

| option | distinct sizes for each shard | works for a cluster loaded elsewhere | cost |
| --- | --- | --- | --- |
| save certified heads while loading | one for each round during the load | only by copying files | none |
| download the leaves and recompute roots | any | yes | the whole log on every load machine: 240 million leaves for a billion records |
| **derive roots from consistency proofs** | any except powers of two | yes | one proof for each head, whatever the log's size |

Only the third was built; the others were rejected by the reasoning in the table. A proof from size
`m` contains every node of the old root, and verifying it against a
certified head authenticates that root.

Its weakness is that the preparation reads the hashes that the herd will need. `--cold-cache`
therefore restarts the nodes after the preparation. With `--config`, a cold run needs the same order:
a distant `--start-at`, and a restart after the tool prints `measuring`.

## Scheduling arrivals

Latency counts from the scheduled time, so a late timer is added to every call. Median lateness of
300 sleeps of 0.2 to 2.5 ms, the two timers alternating, in three runs:

| timer | lateness in µs |
| --- | --- |
| `tokio::time::sleep_until` | 1,165; 1,116; 1,160 |
| **timerfd** | 61; 56; 46 |

## Detecting stale answers

Checks of a static data set cannot tell a fresh answer from an old one. Writing the data set's own
keys would, but then the expected answer depends on writes in other processes and on other machines.
So each write uses a new user on a popular document, and the process that wrote it probes it right
after the acknowledgement, through another client. The popular documents' paths and versions change
as under real writes, and no coordination is needed. The limit: a probe never crosses processes.

## Histogram

The timeline needs a histogram for every 500 ms, and all of them cross process boundaries as JSON.
A sorted map of log-linear buckets is sparse, derives its serialization and takes a few lines, so it
is used instead of `hdrhistogram`. Failures needed a wrapper with either, to rank as infinite.

## Being fair to etcd

etcd 3.4.16, the newest build that conda-forge offered. Five members on 8 cores, 200,000 records,
1,000 concurrent linearizable gets, three alternating runs of 3 s:

| GOGC | connections | thousand gets/s | server CPU µs for each get | largest member, MiB |
| --- | --- | --- | --- | --- |
| 100 | 20 | 50; 57; 48 | 117; 119; 162 | 259 |
| **200** | **20** | 48; 68; 53 | 107; 102; 146 | 385 |
| 800 | 20 | 31; 68; 43 | 162; 113; 171 | 1,326 |
| 200 | 5 | 35; 51; 58 | 119; 146; 131 | 392 |
| 200 | 100 | 30; 49; 43 | 130; 159; 161 | 407 |

The noise is as large as most differences. `GOGC=200` with 20 connections has the best median in both
throughput and CPU, so those are the defaults; freshledger gets 20 clients too. The guess that a much larger `GOGC`
would help was wrong.

A check on etcd is one get. The same decision would need the document's status, its `anyone` and
group grants and the account as well, so etcd does less work than freshledger for each check.

## Commands of the scenarios

| Scenario | Command |
| --- | --- |
| **the headline**: the herd beside the fleet | `herd --fleet-clients 12000 --check-rate 250000 --warmup 12s` |
| each restoring client is an agent process | `herd --interface agent`, with or without `--omit-versions` |
| backups of an older client, which lack the frontiers of their heads | `herd --no-frontiers` |
| all clients arrive at once | `herd --arrival-window 0s` |
| all zones up | `herd --no-fault` |
| the zone fails during the herd | `herd --fault zone-down@15s` |
| the zone returns during the herd | `herd --fault zone-down --fault zone-up@15s` |
| all nodes restart | `herd --fault cluster-restart@15s` |
| the zone returns on old disks | `herd --fault zone-down --fault zone-rollback@0s` |
| a node pauses for 2 s, with a zone down | `herd --fault zone-down --fault node-pause@10s` |
| a node rebuilds from an empty disk | `herd --fault node-rebuild@5s` |
| large working sets | `herd --working-set 5000` |
| a hot document, or a hot shard | `herd --hot-document-share 0.33`, `herd --hot-shard-share 0.33` |
| access through groups | `herd --group-share 1` |
| [learners](../docs/internals/replication.md#learners) | `herd --learners 30`; on real hosts, run `cluster add-learner --address` before `--config` |
| a cold cache, or a small one | `herd --cold-cache`, `herd --node-setting storage.cache_mib=256` |
| steady checks beside writes | `checks --nodes 15 --rate 1000000 --batch 64 --write-rate 30000` |
| overload | the same, with five times the highest `--rate` that the cluster sustains |
| uniform keys | `checks --zipf 0` |
| a leader pauses for 2 s | `checks --rate 20000 --write-rate 30000 --fault node-pause@4s` |
| write latency | `writes --nodes 15 --rate 30000` |
| write burst | `writes --nodes 15 --rate 300000 --duration 60s` |
| writes resume after a failure | `writes --rate 30000 --fault node-kill@4s`, or `zone-down@4s` |
| beside etcd | `checks --clients 1000 --peer etcd --repeats 3 --server-cpus 0-7 --client-cpus 8-30` |
| beside etcd, in batches | the same, with `--batch 64 --concurrency 64` |

`zone-down` and `node-pause` use SIGSTOP. That differs from dropped packets in two ways. The kernel
still completes TCP handshakes and acknowledges data until its buffers fill, so a client waits in
the TLS handshake instead of in `connect`. The stopped nodes also use no CPU and start no election.

`freshledger-bench reconcile` loads the data set, takes a cursor, and sends `--writes` to a seventh of the documents, with
`--changed-groups` and `--deleted-accounts`. Then 12,000 `--servers` arrive within 30 s, and each reconciles 20,000 `--documents` through its
own client. Every list of every answer is compared with the expected one. A server takes about 10 MB of memory.

On a running cluster that holds the data set, with the same cursor file on machine `I` of `N`:

```sh
freshledger heads --config client.toml --save cursor.json
options="--config client.toml --records 50000000 --cursor cursor.json --writes 100000000 --part $I/$N"
freshledger-bench reconcile $options --prepare
freshledger-bench reconcile $options --start-at $START --other-writes --json
```

`--other-writes` accepts further active documents as changed, for a run beside the fleet. Each part prints its own totals, and the
run's time is the largest `seconds`.
