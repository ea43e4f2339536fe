# Figures of the collector and the catalog at volume

These are measurements of the designs in [index-slices.md](index-slices.md), [fsck.md](fsck.md) and [catalog-runs.md](catalog-runs.md). [volume-targets.md](volume-targets.md) has later ones.

## The collector

Measured on a shared 32-core AMD EPYC machine, at a load average of 60 to 120, with one run each. The targets are for a pool of
900 million blobs.

| Case | Target | Measured | Met |
|---|---|---|---|
| A [seeded pool](#seeded-pool) | The reference load's p99 within 1.1x; a flat backlog | 0.9x and flat, at 90 million | At that size |
| 40,000 blobs added and removed a second | A flat backlog; deleted within the retention period and 2 hours | Flat at 90 million; a pass takes 80 minutes | By extrapolation |
| The actor's node meanwhile | One core, 512 MiB, publish p99 within 1.1x | 0.3 cores, 122 MiB of heap. In a drop of 5 million real blobs: 422 MiB, p99 1.07x. | Yes |
| 1,700 a second | $10 a day | $2.00, and $0.90 for the sweep by calculation | Yes |
| A new blob | One GET's latency, 2 GETs | The GETs are concurrent: 3 up to 4 million blobs, 4.15 at 900 million | Not the count |
| `large_parts.json` on a limited link | Small parts' p99 within 1.2x | [1.3x on 400 MiB/s, 1.6x to 4.9x on 100 MiB/s](large-parts.md#small-parts-beside-large-ones-on-a-limited-link) | No |
| A check or a rebuild | 2 hours, 8 GiB, $20 | A check of 90 million takes 5.8 minutes and 1.3 GiB. Extrapolated: 1 hour, $5 | By extrapolation |
| An orphan | Found within an hour among a million objects, and a week among 900 million | Deleted after at most 29 minutes; 5 days by calculation | Yes |
| A drop of millions of parts | 500 ms, no memory growth | [241 ms for 20 million parts; 540 ms for a million wide ones](#large-tables) | For the first |
| The leader of such a table is killed | 2 s | [1.0 to 1.3 s](#large-tables) | Yes |

### Synthetic index

`collector_benchmark` runs one actor on a synthetic index with 300 logs, against the `s3` latency model in virtual time, at
90 MiB/s per request. The figures are means per round of 30 s, after one pass. *Store* is the time from the announcement to
the commit, without the wait for writers. *CPU* includes the deletions and the store model. *Heap* is the growth within a round.

```sh
collector_benchmark --blob-percent 99 --keep-new-objects --objects 900000000 \
  --new-objects 51000 --cold-removals 51000 --warm-up-rounds 162 --rounds 6
collector_benchmark --blob-percent 99 --keep-new-objects --objects 90000000 --pass-rounds 16 \
  --new-objects 1200000 --cold-removals 1200000 --warm-up-rounds 18 --rounds 6
```

| Objects | Added and removed per second | Store | CPU | Heap | GETs, PUTs | Read, written | Requests per day | Index GETs per miss |
|---|---|---|---|---|---|---|---|---|
| 900 million | 1,700 | 3.6 s | 1.4 s | 126 MiB | 1,046, 53 | 297, 260 MB | $2.00 | 1.15, in 30 ms |
| 90 million | 40,000 | 9.8 s | 9.2 s | 122 MiB | 1,456, 106 | 717, 557 MB | $3.20 | 1.07, in 30 ms |

The backlog is flat in both. The second row stands for 900 million objects by extrapolation: its pass has a tenth of the
rounds, so each slice has the same size, but it merges 16 tiers instead of 160. Its deletions take 22 s, and run beside the next
round. By calculation, the sweep of 900 million objects adds $0.90 a day.

### Seeded pool

`bench/volume/measure_pool.py --duration 60 pool 90000000` runs the reference load on three nodes, first in an empty pool and then in a
[seeded](../docs/benchmark.md#seeded-pools) one. The interval is 5 s and the retention 10 s. It ran once, at a load average of 33 to 70.

| Pool | Publish p50, p99 | Bare PUT p99 | Objects that await deletion, after the first 20 s | Peak memory of a node |
|---|---|---|---|---|
| Empty | 84, 152 ms | 214 ms | 942 to 1,102 | 152 MiB |
| 90 million blobs in 300 tables | 77, 136 ms | 209 ms | 809 to 1,313 | 151 MiB |

`deed fsck` then takes 348 s, 386 s of CPU and 1.3 GiB.

### Real objects

`bench/operations/measure_blobs.py BLOBS` runs six servers and `deed-emulator --latency s3`. Each part has 1,000 blobs of 16 bytes,
and the interval is 10 s.

| Blobs | Check: time, CPU, memory, LISTs | Rebuild by correction | Replacement and its check |
|---|---|---|---|
| 100,000 | 4.8 s, 0.5 s, 88 MiB, 121 | 4.6 s, 100 MiB | 9.9 s, 104 MiB |
| 1 million | 9.5 s, 4.3 s, 258 MiB, 1,054 | 10.3 s, 278 MiB | 17.9 s, 293 MiB |
| 10 million | 98 s, 52 s, 785 MiB, 11,298 | 103 s, 897 MiB | 132 s, 1,210 MiB |

The figures omit the segments that are written during the run: each costs a GET.

The script then drops every table permanently through another node, and publishes 100 blobs a second through the actor's node. The p99 is the median over windows of 20 s.

| Blobs | Until all are deleted | Actor's node: CPU | Memory before, peak | Publish p99 before, during |
|---|---|---|---|---|
| 100,000 | 45 s | 6 s | 48, 101 MiB | 357, 340 ms |
| 1 million | 66 s | 12 s | 193, 247 MiB | 339, 351 ms |
| 5 million, after a restart of the servers | 169 s | 54 s | 150, 422 MiB | 354, 377 ms |

With `--orphans`, the script stores 16 orphans among a million blobs, and uses the default interval. While the logs added 37 segments a
second, the last orphan was deleted after 29 minutes and 1,240 LISTs.

### Faults

`NodeFailureTest` runs six nodes with the default interval and retention for 40 minutes of virtual time. Every 11 s, one of them is killed, paused or cut off for 8 s.
In three seeds, 74 to 78 of 80 rounds commit, and each blob is deleted 526 to 615 s after its removal.

The other figures are from `deed-load-sim`, and give what is stored at the end of a run as a multiple of that at its start.

| Scenario | Target | Measured |
|---|---|---|
| `reclaim_churn`: of 300 nodes, one is always down, one paused and one cut off; interval 5 s | Bytes: 1.5 | 1.7 to 2.2 in five seeds |
| The same with `--nodes 30 --rate-per-node 0.5 --gc-interval 30 --gc-retention 480 --warmup 720 --duration 900` | | 1.24 |
| `throttled_collector`: the first 30 s of a write limit | Bytes: 1.5 | 1.45 to 1.9 in five seeds |
| `throttled_collector_settled`: 120 s | Objects: 1.1 | 0.25 to 0.8 in five seeds |

## Large tables

These are [seeded tables](../docs/benchmark.md#seeded-pools) on three nodes with default memory settings and the `s3` model. Each command ran once, on 32 cores at a load average of 50 to 70.
The table gets 60 publishes a second with random names, and 400 during the split into three shards.

```sh
bench/volume/measure_pool.py --duration 30 table 20000000 10 --random-hash-bytes 4
bench/volume/measure_pool.py --duration 30 table 1000000 200 --random-hash-bytes 16
```

| Step | 20 million parts of 10 files: publish p99, slowest | Peak memory of a node | 1 million parts of 200 files: publish p99, slowest | Peak memory of a node |
|---|---|---|---|---|
| The first 30 s of its leader | 162, 462 ms | 175 MiB | 162, 336 ms | 82 MiB |
| The 30 s after that leader is killed | 728, 1,042 ms | 150 MiB | 1,029, 1,331 ms | 78 MiB |
| A split, and the next 30 s | 228, 544 ms | 431 MiB | 166, 415 ms | 441 MiB |
| A listing of all parts, in 399 and 14 s, while the new shards rewrite their runs | 201, 432 ms | 891 MiB | 235, 623 ms | 629 MiB |
| A drop, which takes 241 and 540 ms, and the next 30 s | 157, 218 ms | 772 MiB | 207, 521 ms | 883 MiB |

The purge of a drop takes about 3,700 parts of 10 files a second, or 370 of 200 files. So the space of 20 million parts is free after 1.5 hours, plus the undo period.
A listing returns about 50,000 parts a second.
