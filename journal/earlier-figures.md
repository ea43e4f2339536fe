# Figures of earlier versions

This was the page on performance until 0.5.0. Most figures were not measured again, so they remain here with their commands.

All figures are against `deed-emulator`, not AWS. Its `s3` model gives a PUT 60 ms at the median and
200 ms at p99, and a GET 25 and 100 ms. Costs use $5 per million PUTs and $0.40 per million GETs.
[benchmark.md](../docs/benchmark.md) describes the reference workload and the brownout. Latencies are those of a
publish, in milliseconds from its scheduled start, unless a table says otherwise.

**The figures are those of version 0.3.0**, which the tables call "this version". Since then, a transaction across shards takes
one more store write, the claim of an id that is not aligned another, and a takeover or a move one more write and one LIST. So the figures of split tables, of renames across tables
and of takeovers are too low, and the cost of zonal logs by about 7%. The changelogs of [0.4.0](../CHANGELOG.md) and [0.5.0](../CHANGELOG.md) have what was measured again.

## Fleet

These figures are from [the standard fleet](../docs/benchmark.md): 300 nodes on 30 virtual machines with 8 AMD EPYC
cores, and the store on 30 more, behind TLS. Their traffic goes through tunnels that use their own cores, with a round trip of 3 ms.
Other tenants took up to 4 cores from single machines. No run had a violation.

A tunnel saturates at 150 to 200 MB/s, and the workload needs about 140. So the nodes rarely repeat segments and do not merge
their logs, and **the targets of 150 ms and $0.70 are missed**. [One machine](#one-machine) has the figures with spare bandwidth.

```sh
bench/fleet/run_host.py --node-hosts ... --store-hosts ... --duration 300 --settle-timeout 8
```

| 40,000 parts/s | This version, one run of 5 minutes | 0.2.0, two runs of 30 s and 20 s | Target |
|---|---|---|---|
| p50 / p99 / p99.9 | 99 / 215 / 528 | 107 / 1,049 / 1,531 and 110 / 978 / 1,318 | 85 / 150 / 220 |
| The shared table's p99 | 459 | 1,486 and 1,254 | |
| A bare PUT beside it: p50 / p99 | 67 / 209 | 67 / 205 and 67 / 207 | |
| Resolve p50 / p99 | 59 / 157 | 81 / 365 and 88 / 441 | |
| Merge p99 | 589 | 1,486 and 1,400 | |
| $ per million parts, without clients' reads | 1.53, and 0.39 between zones | 1.52 and 1.51 | 0.70 |
| Uploaded per part | 71 KB | 66 KB | |
| Node CPU time per part | 1.5 ms | 1.6 and 1.7 ms | 0.4 ms |

The worst window of 5 s had a p99 of 1,194. In one brownout of 15 s on a slightly earlier commit, the fleet kept its rate at 189 / 437, with
no seal and no move. A bare PUT then took 127 / 416, and the target for p99 is 320.

**With so little spare bandwidth, the fleet may not recover from a large disturbance.** A restart of all 300 nodes within 30 s moved
tables away from their writers, and the further forwarding saturated the network. [The journal](standard-fleet.md) has that run.

### Events

The *simulated* column has the range of three seeds of the [load scenario](../docs/testing.md) of that name, most with nine nodes and spare
bandwidth. The *real* column has one run on a tenth of the standard fleet, on a slightly earlier commit. An affected machine is then a third of the fleet.

| Scenario | Target | Simulated | Real, 30 nodes |
|---|---|---|---|
| `healthy` | 85 / 150 / 220; $0.70 | 80 / 137 to 141 / 161 to 168; $0.86 | 89 to 97 / 186 to 238; $1.56 to $1.83 (three runs) |
| `brownout` | p99 320 | 254 to 291 | 483 |
| `correlated_latency`, `slow_connections` | p99 190 | 173 to 201; 166 to 168 | |
| `closed_loop_2`, `_8`, `_64` | p50 90 | 65 to 69; 77 to 78; 76 to 82 | |
| `slow_cpu` | p99 300 within 3 s | 2 to 2.5 s | Not within 35 s; p99 376 afterwards |
| `slow_store_path` | The same | 2.3 to 7 s | 10 s |
| `throttled_bucket_settled` | Full rate, p99 500, 1.1 times the limits | Full rate, 351 to 415, 1.09 times. In the first 20 s: 541 and 1.28 times. | |
| `throttled_bucket_1000_settled` | Full rate, p99 1,500 | Full rate, 800 to 1,031. In the first 20 s: up to 2,321. | |
| `burst` | 90% of the capacity; usual p99 5 s after the backlog | 95% or more; one seed did not regain its p99 | |
| `killed_leader`, with 100 and 3,000 tables | 1 s, 1 s, 3 s | 0.9 to 1.0 s; 0.8 to 1.0 s; 3.6 to 3.7 s | 1.3 s |
| `paused_leader`, with 100 and 3,000 tables | 1.5 s, 1.5 s, 3 s | 1.3 to 1.6 s; 1.5 s; 3.5 to 3.8 s | 1.7 s |
| `lost_zone` | 2 s | 0.9 to 1.1 s | p99 300 after 6 s |
| `rolling_restart` | p99 300 in each window | 442 to 494 with 6 nodes | 1,777 |
| `full_restart` | Full rate in 5 s; linear requests | 0.75 s; 1.4 to 2.2 times the requests per node at 30 nodes as at 12 | 6 s, and p99 did not recover |
| `partition` | No call above 3 s; 1.5 times the requests | 3.4 to 4.9 s; 5 to 6 times | |
| `lost_read_replies`, `stalled_store_path`, `dead_claimant`, `key_write_limit` | 3 s beyond the outage | At most 0.5, 0, 1.5 and 1.8 s | |
| `hot_table` | 5 binding reads a second; other tables' p99 300 | 3; 315 to 548 | |
| `reclaim_slow_node`, `reclaim_dead_collector` | Deletions within 4 intervals | At most 3.5 | |

## Readers of a shared table

These figures are from the [load simulator](../docs/testing.md), not from real processes: one run each of
`deed-load-sim healthy`, with and without the readers. With `--subscribers true`, every node reads the [change feed](../docs/feed.md) of the
shared table. With `--listing-interval-ms 1000`, every node lists its 50,000 parts each second.
The journals of [the feed](change-feed.md) and [followers](followers.md) have the other options.

| Readers | Fleet | Shards | p50 / p99 | Publish p99: without, with | Targets met |
|---|---|---|---|---|---|
| Feed | 300 nodes, 6,000 parts/s | 1 | 0.7 / 3.1 | 152, 153 | yes |
| Feed | 300 nodes, 40,000 parts/s | 22 | 32 / 151 | 141, 185 | no; it also had 38% more store requests |
| Listings | 300 nodes, 6,000 parts/s | 1 | 111 / 166 | 146, 148 | yes |
| Listings | 18 nodes, 2,400 parts/s in that table | 13 | 1,074 / 1,132 | 129, 211 | no |

A change counts from its acknowledgement. Its targets are a p99 of 50, a publish p99 within 1.05 times, and no further store request.
Those of a listing are 300 and 1.1 times. If all 300 nodes start to list at once, listings take seconds until their followers are loaded.

At 40,000 parts/s, a resolve takes 52.5 / 100. That median is 2.1 times a bare GET's; the target is 1.5.

With real processes, `bench/library/measure_readers.py --nodes 12 --duration 22` ran once on 32 cores with a load average of 85. Its 12
embedded nodes publish 1,600 parts/s without merges, too few for a split. The publish p99 without readers was 143.

| Readers | p50 / p99 | Publish p99 |
|---|---|---|
| Feed | 0.8 / 7.6 | 137 |
| Listings of 50,000 parts, 126 samples | 173 / 274 | 153 |

## Shards

All figures of this section are **simulated**, by [`deed-load-sim`](../docs/testing.md) with seed 1. Its nodes share no
machine, and its p99 is about 20% too low on 300 nodes. The options follow the scenario's name. The figures are those of 0.4.0, with a `split-load` of 1,500. Latencies are p50 / p99.

| Case | Options | Target | Simulated | Met |
|---|---|---|---|---|
| The reference workload in one table, 40,000 parts/s* | `one_table --nodes 300 --ramp 8 --warmup 12 --duration 15` | p99 250, of a merge's transaction 500; $0.70 | The full rate at 109 / 616 while a further split runs; merges 1,302; $1.23 | no |
| The same with 2,400 parts/s on 18 nodes | `one_table` | | 70 / 129, merges 484; $1.60 | partly |
| That on one leader | `one_table --max-shards 1` | | 99 / 209, merges 217; $0.35 | |
| 1,000 nodes, 200,000 parts/s, 10% in the shared table* | `healthy --nodes 1000 --rate 200000 --busy-load 1e9 --ramp 6 --warmup 8 --duration 5` | p99 250 | 77 / 140; the shared table 73 / 136, on 63 shards | yes |
| An idle table gets 20,000 parts/s | `one_table_burst --nodes 100 --factor 1000 --duration 14` | p99 300 within 10 s; a split delays by 500 | p99 224 in the fourth second. A second split raises it to 730 in the eighth, and moves of shards to 418 in the thirteenth. | no |
| A shard's leader is killed | `one_table_killed_leader` | Recovery in 3 s; other shards within 1.2 times | 0.75 s; 5.7 times, since ids select shards too | partly |
| It has a tenth of its CPU | `one_table_slow_leader` | The same | 1.75 s; 4.8 times | partly |
| The leader is killed during the first split | `one_table_killed_during_split` | Recovery in 3 s | 4.5 s, with the next split | no |
| 1,000 renames a second across tables | `cross_table_renames` | p99 500; no leader moves | p99 537; none moves | partly |

\* With an earlier split rule, which counted bytes a quarter as much and gave each shard a load of 300.

The next table has the capacity of one table for parts of 1 KiB, with merges. The runs had five times slower cores, and their
rates are multiplied by 5. [The journal](shards.md#capacity) has their options.

| Shards | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Parts/s | 11,500 | 10,500 | 28,000 | 88,500 |

From 4 to 64 shards, the capacity grows 0.53 times linearly; the target is 0.8. 200,000 parts/s were not reached.

## One machine

The remaining figures are from a virtual machine with 32 AMD EPYC cores at 2.45 or 2.6 GHz. *Quiet* means that it
ran nothing else; otherwise its load average was 20 to 80.

```sh
deed bench --nodes 32 --gc-retention 20 --verify-parts 5000 --warmup 80 --duration 20    # also --faults brownout
deed cluster up --dir /tmp/zonal --nodes 32 --gc-retention 20 --in-memory --zonal-logs
deed bench --dir /tmp/zonal --probe-rate 20 --verify-parts 5000 --warmup 80 --duration 15
deed bench --dir /tmp/zonal --probe-rate 20 --verify-parts 5000 --warmup 4 --duration 15 --faults brownout
```

The load is 4,260 parts/s, and the emulator needs about 65 GiB of memory. These versions merge their logs after the first minute, hence the
warm-up; 0.2.0 had 4 s. Each cell lists three runs, alternated between the versions. The machine was quiet, except that a
four-writer case of [Other designs](#other-designs) ran beside the middle column; at most 15 cores were busy. No run had a violation.

| Healthy | 0.2.0 | This version | With zonal logs |
|---|---|---|---|
| p50 | 91, 90, 91 | 82, 81, 82 | 19, 19, 20 |
| p99 | 185, 186, 192 | 139, 137, 144 | 35, 35, 35 |
| p99.9 | 235, 236, 252 | 165, 168, 182 | 42, 42, 42 |
| A bare PUT's p99, in the standard bucket | Not reported | 201, 209, 194 | 205, 210, 198 |
| Resolve p50 | 37, 36, 36 | 56, 53, 55 | 27, 27, 27 |
| Merge p99 | 299, 301, 308 | 375, 382, 386 | 105, 105, 109 |
| $ per million parts, with reads | 1.41, 1.42, 1.41 | 0.81, 0.81, 0.87 | 1.50, 1.45, 1.44 |
| Uploaded per part, KB | 67, 68, 67 | 166, 167, 165 | 173, 175, 171 |
| Node CPU time per part, ms | Not reported | 1.17, 1.19, 1.49 | 1.30, 1.31, 1.47 |

| Brownout | 0.2.0 | This version | With zonal logs |
|---|---|---|---|
| p50 | 184, 185, 186 | 145, 144, 145 | 28, 28, 29 |
| p99 | 393, 389, 385 | 284, 283, 283 | 54, 52, 59 |
| p99.9 | 507, 511, 489 | 713, 372, 353 | 364, 375, 438 |
| A bare PUT's p99, in the standard bucket | Not reported | 508, 383, 451 | 364, 435, 401 |
| Resolve p50 | 70, 70, 70 | 105, 107, 108 | 53, 52, 53 |
| Merge p99 | 622, 606, 601 | 451, 692, 431 | 87, 85, 180 |
| $ per million parts, with reads | 1.04, 1.04, 1.03 | 0.66, 0.64, 0.65 | 1.81, 1.74, 1.90 |
| Uploaded per part, KB | 69, 67, 67 | 171, 172, 169 | 178, 175, 175 |
| Node CPU time per part, ms | Not reported | 1.05, 1.18, 1.23 | 1.38, 1.42, 1.60 |

On the standard bucket, the healthy cost misses its target of $0.70. The median resolve takes 1.5 times as long as in 0.2.0, and a
healthy merge's p99 1.3 times; the target for both is 1.1, or 1.3 for a resolve of a new part. Zonal logs miss their $1.40. Their brownout
starts on new tables, and 63 to 95 moves fell into its measurement.

In 20 trials each with real processes, a namespace commits again after these times:

| Its leader | Median | Worst |
|---|---|---|
| Restarts | 0.75 s | 1.20 s |
| Is killed | 0.94 s | 1.07 s |
| Is paused | 1.58 s | 1.95 s |

[The journal](fault-runs.md#failover) has the command.

### Other designs

`bench/peers/run.sh --duration 12`: four writers at 133 parts/s each, without merges, with each peer's tuned configuration.
deedstore and SlateDB ran side by side, and their cells list three runs. Their rows *after 80 s* had `WARMUP_S = 80` in
`compare_peers.py` and `--duration 20`, and ran beside the 32 nodes above. Delta Lake and Lance have the median of four separate runs.

| System | Own tables: p50 / p99 | One table | Brownout | $ per million, own tables | Misreported parts in the brownouts |
|---|---|---|---|---|---|
| deedstore, first seconds | 74, 73, 75 / 134, 138, 140 | 75, 76, 76 / 131, 129, 142 | 142, 140, 140 / 278, 265, 263 | 1.95, 1.96, 1.92 | 0 |
| SlateDB 0.12.1, first seconds | 111, 119, 115 / 269, 332, 316 | 176, 161, 169 / 402, 359, 385 | 240, 247, 242 / 1,305, 1,132, 1,898 | 0.72, 0.69, 0.69 | 0 |
| deedstore, after 80 s | 75, 74, 79 / 136, 128, 142 | Not run | 137, 134, 134 / 285, 272, 249 | 0.66, 0.66, 0.64 | 0 |
| SlateDB, after 80 s | 118, 117, 122 / 283, 303, 365 | Not run | 265, 261, 247 / 2,125, 2,592, 1,347 | 0.68, 0.69, 0.67 | 0 |
| Delta Lake 1.5.0 | 580 / 975 | 2,044 / 7,000 | 1,055 / 1,987 | 0.42 | 270 |
| Lance 0.38.3 | 403 / 727 | Did not keep up | 847 / 2,376 | 0.57 | 180 |

Against SlateDB, the median p99 is 2.2 times lower on own tables, 2.9 times on one table and 4.9 to 7.8 times in a brownout.
On own tables, deedstore costs 2.8 times as much in its first seconds, and 4% less once its logs have merged. It costs more on one table
($0.65 against $0.26 in the first seconds) and in the brownout ($0.52 against $0.45 after 80 s).
With its defaults, SlateDB had a brownout p99 of about 640 in two of four separate runs, and
left parts without an outcome in the other two. The comparison is not like for like: SlateDB has one writer per database
and hashes no content, and the benchmark batches the commits of the table formats for them.
[The journal](peers.md) has six earlier runs with their default settings too, and the other differences.

`bench/alternatives/compare.sh 15`, one run: 8 nodes at 133 parts/s each, without merges.

| Design | Healthy: p50 / p99 | Brownout | Requests per part, healthy / brownout | $ per million | False conflicts |
|---|---|---|---|---|---|
| deedstore | 92 / 206 | 184 / 451 | 0.36 / 0.35 | 1.23 | 0 |
| An object per file, and a proven write per name | 195 / 328 | 405 / 729 | 12.6 / 13.1 | 59.19 | 0 |
| The same with an SDK's retries | 200 / 402 | 419 / 2,374 | 11.0 / 11.3 | 55.00 | 290 of 16,015 |

### Single calls

Medians on idle nodes with `s3` latency. The library's column is from `bench/library/run.sh s3 'idle --parts
300'`, the median of three runs, where a bare PUT took 59 ms and a bare GET 26 ms. So a leader's publish is within 1.1 times a bare PUT,
and a resolve on any node within 1.5 times a bare GET. Its read takes a part that is already resolved.

The other columns are from `PYTHONPATH=clients/python:scripts bench/interfaces/time_interfaces.py`, with 15 calls per figure, through a node
that does not lead the namespace. They give a part of 10 files of 1 KiB in a namespace of 1,000 parts, then ten
times both. The last three rows are single runs.

| Call | Library: leader, other node | HTTP | CLI, `--node` | CLI, embedded |
|---|---|---|---|---|
| Publish | 61, 62 | 58 / 86 | 116 / 105 | 216 / 207 |
| Resolve | 27, 26 | 30 / 32 | 73 / 71 | 175 / 171 |
| Read | 26, 25 | 101 / 97 | 112 / 164 | 198 / 255 |
| List | 25, 28 | 95 / 498 | 81 / 236 | 169 / 265 |
| Clone | 60, 63 | 83 / 71 | 97 / 104 | 197 / 218 |
| Rename | 61, 58 | 58 / 57 | 89 / 105 | 204 / 212 |
| `gc run` | | | | 2,269 / 5,568 |
| `fsck --verify-data` | | | | 1,913 / 3,186 |
| Restart, until the first commit | | | | 841 / 1,031 |

### Views and restores

```sh
bench/operations/measure_views.py table 100000     # also 1000000, and the case split-table
bench/operations/measure_views.py snapshots 7
```

Four nodes on the `s3` model, with parts of 10 files. Each column is one run, with a load average of 60 to 93 on 32 cores. The
view calls are the median and the maximum of 30. `deed drop` includes a listing, which counts the removed parts.

| Parts, shards | 100,000, 1 | 1 million, 1 | 100,000, 4 | 1 million, 4 |
|---|---|---|---|---|
| Open a view, ms (target at 1 million: 250) | 68 / 157 | 58 / 131 | 158 / 275 | 174 / 219 |
| Renew it, ms | 70 / 161 | 64 / 157 | 99 / 181 | 92 / 139 |
| Release it, ms | 65 / 154 | 70 / 142 | 91 / 189 | 109 / 140 |
| `deed drop`, s | 0.4 | 1.5 | 1.4 | 11.6 |
| `deed restore` of that drop, s | 43 | not measured | not measured | not measured |
| The largest node's memory before both, and its peak, MiB | 144, 342 | 941, 2,270 | 96, 148 | 287, 706 |

A table whose small parts have one survivor in ten, and seven snapshots under other leaders, store 1.06 to 1.07 times the distinct live
bytes (ten runs of an unoptimized build; the target is 1.3). [collector.md](../docs/collector.md) has the cases that share less.

### Reads

```sh
bench/library/run.sh s3 'query --parts 50000 --part-bytes 1020 --files 10 --concurrency 2000' \
    'cached --part-bytes 134217728 --concurrency 1'
PYTHONPATH=tests/e2e:scripts /usr/bin/python3 tests/engines/measure.py parquet
```

Three runs each, at a load average of 85 to 97. The query reads three columns of 50,000 parts of 1 KiB on a node that does not lead
their table. The scans are pyarrow's, of three of the eight columns of 8 Parquet files; each run is compared with a direct scan beside it.

| Case | Measured | Target | Met |
|---|---|---|---|
| The query's cold read | 222 to 243 GETs, 0.66 to 0.85 s | 1,000 GETs, 1 s | yes |
| The same with its listing and resolves | 1.40 to 1.73 s | 1 s | no |
| Its repeated read | No GET, 0.20 to 0.25 s | No GET | yes |
| Cached ranges of 4 KiB, 64 KiB and 1 MiB, in GB per CPU-second | 2.5 to 2.9; 7.1 to 11.4; 17.8 to 18.7 | 2 | yes |
| A cold scan through the gateway, in ranges of 1 MB; of 8 MB | 1.15 to 1.28; 1.03 to 1.47 times as long | 1.1 | no |
| The repeated scan | 1.0 to 1.1; 1.3 to 2.0 times as fast | 2 | no |

```sh
bench/library/run.sh none 'disk --parts 12 --part-bytes 128MiB --concurrency 4 --cache-directory DIR'
```

Three runs of the [disk cache](../docs/disk-cache.md) on a virtual disk, at a load average of 54 to 72. The scans find nothing in the page cache.

| Case | GB/s | GETs | Target | Met |
|---|---|---|---|---|
| Plain reads of its files: direct; buffered and sequential | 1.7 to 2.3; 4.0 to 4.5 | | | |
| The first scan, which fills the cache | 0.3 to 0.4 | 1,536 | | |
| The repeated scan; after a restart | 1.7 to 2.7; 1.8 to 2.3 | 0 | No GET, at 80% of the disk's rate | Only against direct reads |

Each GET through the gateway resolves its key with a round trip to the store, also if its bytes are cached.
[The journal](block-cache.md) has the faster design that was rejected. [Another entry](migration.md#timings-of-imports-and-exports) has the
rates of `deed import` and `deed export`.

### CPU time

`bench/cpu/node_cpu.py --duration 8` runs six nodes and the emulator with TLS at 800 parts/s of the reference workload, and
needs `perf`. Each cell is the median of three runs, alternated with 0.2.0, on a machine that ran only these cases.
CPU time can differ by 20% between runs. It, the wake-ups and the system calls are those of all nodes, per part.

| Options | Version | CPU time, ms | Wake-ups | System calls | Publish p50 / p99 | Resolve p50 / p99 |
|---|---|---|---|---|---|---|
| None | This one | 1.22 | 4.6 | 20 | 77 / 140 | 57 / 99 |
| | 0.2.0 | 1.21 | 6.4 | 34 | 93 / 192 | 28 / 102 |
| `--nodes 2` | This one | 0.87 | 2.2 | 13 | 80 / 141 | 54 / 104 |
| | 0.2.0 | 0.88 | 3.7 | 22 | 97 / 193 | 28 / 104 |
| `--workload '{"shared_table_fraction":1}'` | This one | 1.04 | 3.3 | 16 | 82 / 143 | 53 / 104 |
| | 0.2.0 | 1.06 | 5.3 | 29 | 101 / 201 | 30 / 82 |

The first row misses its targets of 0.4 ms, 3 wake-ups and 12 system calls. Repeated segments take 0.17 ms of it, and lower
the publish p99 by 45 ms. A busier node spends less on each part, so size a fleet by a measurement at its own rate per node.
On a machine that lacks CPU time, a node also [serves events in batches](../docs/configuration.md).
The journal has [the profile and the roofline](node-cpu.md), and [the latest changes](cold-wakeups.md).

### One node

```sh
bench/library/run.sh s3 'forward --parts 300000 --part-bytes 1020 --concurrency 10000 --writers 8'
bench/library/run.sh express 'publish --parts 60000 --concurrency 400'
bench/library/run.sh s3 'publish --parts 100000 --files 30 --part-bytes 3000 --concurrency 2000' \
    'takeover --server-id other'
bench/library/run.sh s3 'publish --parts 1000000 --part-bytes 1000 --concurrency 10000' \
    'takeover --server-id other'
```

The leader of one namespace takes 38,300 to 41,100 parts/s from 8 writers, with merges and resolves, and
51,700 to 55,800 without (quiet, five runs).

With the reference sizes on the `express` model, an embedded node has these rates (quiet, three alternated runs). The target is
16,000 parts per CPU-second. [The journal](repeated-segments.md#a-fast-store) has the effect of repeated segments.

| Version | Parts/s | p50 | p99 | Parts per CPU-second |
|---|---|---|---|---|
| This one | 12,090, 13,370, 11,720 | 28, 25, 29 | 63, 52, 67 | 7,660, 8,850, 7,800 |
| 0.2.0 | 13,930, 13,160, 13,240 | 25, 25, 26 | 42, 49, 39 | 10,340, 8,860, 9,130 |

`bench/peers/run.sh --cases express --parts 12000`, quiet, three runs. The first row was measured separately, with
`bench/library/run.sh express 'publish --parts 12000 --concurrency 512'`, which is the same case.

| System | Parts per CPU-second |
|---|---|
| deedstore, embedded | 7,980 to 9,260 |
| Tuned SlateDB 0.12.1, its engine's threads alone | 5,590 to 5,650 |
| The same with its Node binding | 1,220 to 1,240 |

So the embedded node has 1.4 to 1.7 times the rate of SlateDB's engine; the target is 3. The engine's figure excludes
building the batch, and SlateDB hashes no content.

| Namespace | 100,000 parts of 30 files | 1,000,000 parts of 10 files |
|---|---|---|
| Leader's memory, after publishing at full rate | 318 to 319 MiB (target: 400) | 1.1 GiB |
| Successor's memory | 297 to 301 MiB | 0.93 GiB |
| Snapshot | 1.1 to 1.9 s | 3.9 to 6.0 s |
| Longest publish in another namespace of that leader meanwhile | 0.6 to 1.4 s | 2.2 to 3.7 s |

[catalog.md](volume-figures.md) has the figures of large tables. `bench/operations/measure_volume.py idle 100000 --idle-s 100` writes 100,000 namespaces
on the `express` model and drops half of them. It ran once, with a load average of 70 to 105 on 32 cores.

| Case | Measured | Target |
|---|---|---|
| With 100,000 idle namespaces: the leader's resident memory | 51 MiB | |
| The metadata of its checkpoint; its exit on SIGTERM | 280 bytes; 254 ms | As without them |
| First and later resolve in an unloaded namespace | 12 ms; 4 ms | |
| First and later publish | 28 ms; 9 ms | |

An idle node has 3.9 MiB of private memory, and 20.8 MiB resident with its shared libraries; the target is 20.
Ten idle nodes send less than one store request a second each, the collector included.

[library.md](../docs/library.md) has the rates of large parts: with S3's latency, at least 88% of one core's
SHA-256 rate, where the target is 80%. [collector.md](volume-figures.md) has the
rounds over an index of 900 million objects. The journals of the [Python client](http-api.md#latency-of-the-python-client) and
[the gateway](s3-gateway.md#latency-of-single-requests) have the cost of those interfaces.

## 0.6.0 against 0.5.0

In 0.6.0, each commit and each resolve waits for [one more GET](../docs/protocol.md#a-log-has-one-end).
The two versions ran alternately on an idle virtual machine with 32 AMD EPYC cores and 128 GiB, each with its own generator and emulator. Each cell lists the three runs or their range.
All runs kept the offered rate, and none had a violation, an error or an unresolved operation.

```sh
deed cluster up --dir DIR --nodes 32 --gc-retention 20 --in-memory    # and again with --zonal-logs
deed bench --dir DIR --json --seed 1 --warmup 20 --duration 12 \
    --verify-parts 1000 --settle-timeout 15 --verify-timeout 20
```

| 32 nodes, 4,267 parts/s | A pre-release build of 0.6.0 | 0.5.0 |
|---|---|---|
| Standard logs: publish | 107 / 177, 105 / 173, 106 / 180 | 85 / 148, 81 / 139, 82 / 139 |
| Resolve | 63 / 121, 64 / 116, 63 / 116 | 48 / 94, 43 / 93, 44 / 88 |
| Merge | 162 / 310, 165 / 294, 160 / 298 | 133 / 243, 122 / 237, 126 / 230 |
| Cost; node CPU time per part, ms | $0.86 to $1.05; 1.06 to 1.15 | $0.71 to $0.77; 1.07 to 1.16 |
| Zonal logs: publish | 34 / 57, 34 / 54, 34 / 54 | 19 / 32, 20 / 32, 19 / 33 |
| Resolve | 34 / 58, 34 / 59, 35 / 59 | 24 / 62, 24 / 59, 24 / 62 |
| Merge | 53 / 95, 52 / 92, 52 / 92 | 30 / 57, 31 / 57, 31 / 58 |
| Cost; node CPU time per part, ms | $1.39 to $1.46; 1.57 to 1.60 | $1.18 to $1.20; 1.27 to 1.34 |

With standard logs, the median publish takes 24 ms longer, and the median resolve 19 ms. Both miss their targets of 75 / 125 and 30 / 70.

**The zonal rows are of an earlier design,** which needed only two buckets and read the log's head beside each write.

DuckDB is slower too. On a busy machine, [scans of 10 million cached rows](bugs/duckdb_filtered_scan_returns_null_for_structs.md) took 1.1 to 8.6 times as long as before its fixes,
and [queries at S3's latency](bugs/known_20_duckdb_join_sees_half_of_transaction.md) 1.6 to 6.7 times. Its inserts were not measured.
