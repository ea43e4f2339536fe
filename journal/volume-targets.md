# The targets at volume

[The later runs of the real fleet](fleet-release.md) supersede the simulated and the fleet's figures on this page.

These are the final figures of the [catalog runs](catalog-runs.md) and the [collector's index](index-slices.md). Each is one run of real processes on the `s3` model, on 32 cores that other
work loaded to the stated average. *Earlier* refers to [catalog-volume.md](catalog-volume.md) and [volume-figures.md](volume-figures.md).

## The catalog

| Target | Figure | Method, load average | Result |
|---|---|---|---|
| Memory is bounded by a setting | 332 bytes for each part of 200 files, against 13.5 KB | 60,000 parts, then one publish through a new leader; 81 | Met |
| Half the uploads for such a part: 25 KB | 42.5 and 46.1 KB | The same; 81 and 75 | [Missed](#uploads-of-wide-parts) |
| Placement respects memory | Each of six nodes keeps its table of 500,000 parts, at 245 to 258 MiB after 150 s. The highest sample is 490 MiB. | 100 publishes a second to each; 73 to 84 | Met. A takeover does not consider memory, but the cache bounds it. |
| A split takes 1 s, with a p99 of 500 ms | 0.22 s from its plan to its end, with a p99 of 339 ms. With 20 million parts, 248 ms. | 2 million seeded parts, 400 publishes a second; 50 | Met |
| A p99 of 2 s if the leader dies in the split | 1,896 ms in those 10 s; the slowest took 2,164 ms. The table is split 1.8 s later, and lists all parts. | The same, with a kill once the split is planned | Met |
| 3 KB of checkpoints for a publish | 1.8 KB, and 0.8 KB of runs | 2,000 tables of 200 parts, 700 publishes a second; 78 | Met |
| A rarely written table: 2 PUTs, 100 ms | 0.6 PUTs and 86 ms from its third write on; 3.9 PUTs and 117 ms for the second and third together | 2,000 tables, each written every 40 s; 82 | [Missed for one write](#a-rarely-written-table) |
| The repacker: 610 parts of 200 files a second, 110 of 2,000 | 405 and 236; 13, 20 and 0 | 700 or 130 publishes a second, and an erasure period of 10 s; 44 to 110 | [Missed](#the-repacker) |
| Each of 100,000 tables commits within 3 s of a kill | 2.7 s at 505 takeovers a second; 34 and 43 s at 700 | Three nodes; 73 to 91 | [Missed](#the-takeover-of-100000-tables) |
| Work follows the active tables | The leader of all 100,000 takes 0.3 to 0.5 cores at 700 publishes a second | The same | Met |
| 2 GiB serve 20 million parts of 10 files | The peak is 882 MiB. The slowest publish takes 1.1 s, the listing 319 s and the drop 248 ms. | `measure_pool.py --duration 20 table 20000000 10 --random-hash-bytes 4`; 53 to 65 | Met |
| 2 GiB serve a million parts of 200 files | 920 MiB; 1.5 s, 18 s and 352 ms | `measure_pool.py --duration 20 table 1000000 200 --random-hash-bytes 16`; 73 to 81 | Met |

The script that publishes its 2 million parts no longer causes a split at 2,000 publishes a second, so the rows about splits use a seeded table. In its first run, the final listing was 14,493 parts short.
Its loader had ended without a result, at a load average of 70, and the script assumes that it has published all. The loader's log was not kept, so that explanation is unproven. In a second run the loader
finished, no part was missing, and the kill had a p99 of 1,783 ms.

### Uploads of wide parts

The bottleneck is the number of copies of the 200 hashes, which take 6.4 KB and do not compress. Compact file lists had already lowered the total from 66.9 to 49.3 KB.

| Variant, KB for each part | Segments | Checkpoints | Runs | Total | Publish p50 / p99 |
|---|---|---|---|---|---|
| **Default** | 26.2 | 6.3 | 13.5 | 46.1 | 88 / 225 ms |
| Checkpoints an eighth as often | 26.4 | 1.0 | 13.8 | 41.3 | 82 / 199 ms |
| No repeated segments | 11.1 | 6.6 | 13.8 | 31.5 | 107 / 203 ms |
| Both | 11.1 | 0.7 | 14.1 | 26.0 | 105 / 234 ms |

Even both together miss the target. The first lets a takeover read 64 MiB of tail instead of 8, and the second costs 19 ms at the median, so neither was adopted.

### A rarely written table

The bottleneck is the first cycle of unloading and waking: for each publish of that period, 2.5 PUTs of bindings and markers, 0.6 of probes and 0.2 of packs.

| Remedy | Result |
|---|---|
| None, in 0.4.0 | 8.5 PUTs and 309 ms for every write |
| **A table that a write has woken stays led for four times its gap** | 0.6 PUTs and 86 ms from the third write on |
| A longer idle timeout for all tables, [earlier](catalog-volume.md#a-rarely-written-table) | 0.77 PUTs and 72 ms from the second write on. Rejected, since tables that are never written again would slow the takeovers. |

### The repacker

Counters at intervals of 2.5 s show the bottleneck. Parts of 2,000 files move at about 90 a second, but only for 17 s. The period's rewrite of all runs then takes 25 s, and the next scan over 15 s,
and both grow with the table. With 200 files, parts move at 700 a second for 25 s, and nearly stop for the next 25 s. The default period is 8,640 times as long as this test's.

| Remedy, 200 files | Parts/s | Load average |
|---|---|---|
| **Default**, which has [four earlier remedies](catalog-volume.md#the-repacker) | 405 over 90 s; 236 in the run with the counters | 74 to 81 |
| An index of 512 MiB instead of 64 MiB | 426, with 305 MiB more memory | 74 to 79 |
| Records and batches four times as large | 256 | 86 to 109 |
| Default, for one period of 42 s without further load | 678, and 106 with 2,000 files | 67 and 47 |

Neither remedy was adopted. The earlier runs, at load averages of 37 to 63, had 468 and 590, and 34 with 2,000 files.

### The takeover of 100,000 tables

The bottleneck is the 128 connections for control requests. A takeover takes two PUTs and about five GETs, so the two survivors complete about 600 a second. Above that rate, 90% or more of a control request's
time is its wait for a connection, and the backlog grows. No publish failed, and 2,000 sampled parts resolved in each run.

| Variant | Tables of the killed node | Takeovers offered a second | Slowest publish | Load average |
|---|---|---|---|---|
| **Default** | 72,397 | 505 | 2.7 s | 73 |
| The requests for heads, slots and probes use the log's connections | 72,480 | 505 | 2.4 s | 58 |
| **Default** | 100,000 | 700 | 43 s | 86 to 91 |
| **Default** | 72,551 | 700 | 34 s | 73 |
| That routing, and 8 background adoptions and prunings at a time instead of 64 and 32 | 72,530 | 700 | 19 s | 66 |
| 384 connections | 77,539 | 750 | 6.2 s | 76 |

The [earlier run](catalog-volume.md#many-tables) of the third row had 5.0 s. The rate is at the capacity, so a slightly slower emulator may explain the difference; a regression was not excluded. More connections gain most, but their handshakes have sustained
[collapses of the fleet](standard-fleet.md), so they were not adopted. The capacity grows with the number of survivors.

## The collector

| Target | Figure | Result |
|---|---|---|
| Deletion while a node fails every 11 s, with the default retention | `NodeFailureTest`, three seeds of 40 virtual minutes: 75 or 76 of 80 rounds commit, and each blob is deleted 526 to 615 s after its removal. | Met |
| An erasure finishes beside temporary tables and clones | [erasure.md](erasure.md). Its expected failures are gone. | Met earlier |
| Seeded pools of 90 and 900 million blobs | [124 s on one machine](catalog-volume.md#seeding), and 19 s on the fleet | Met |
| The reference load's p99 within 1.1 times | 0.9 times at 90 million, earlier. On the fleet, [236 ms at 900 million](fleet-after-packs.md), against 302 to 450 ms in an empty pool. | Met, but both runs ended before segments were deleted at the rate of their creation. |
| A flat backlog | [Below](#the-backlog) | Met on one machine. On the fleet, deletions kept up, but the run was disturbed. |
| fsck of 900 million blobs within 2 hours | 30 million take 119 s and 1.2 GiB at a load average of 43, and 90 million took 348 s and 1.3 GiB earlier. Both give 1 hour. It has never run on 900 million. | Met by linear extrapolation only |

### The backlog

The *backlog* is what the store has beyond the live objects and bytes. The first measurement found that [blobs delayed all other deletions](bugs/blobs_delay_deletion_of_segments.md).

These runs of `bench/fleet/run_local.py` have three nodes, 30 million seeded blobs, an interval and a retention of 10 s, and 300 parts a second with a lifetime of 40 s. Six new blobs a second stand for the
fleet's eight. The load average was 58 to 64.

| Build | Created objects a second | Backlog at 100 s, 200 s and 500 s | Slope at the end |
|---|---|---|---|
| One slice | 120 | 11,900, 22,500 and not run | 110 objects and 47 MB a second |
| **Two slices** | 117 | 5,300, 5,700 and 5,600 | -0.1 objects and -0.1 MB a second, in the last 240 s |

Blobs accumulate until the first pass over the base has ended, which takes 29 rounds here and 160 in the full pool.

The standard fleet ran `steady_pool.json` on 900 million blobs for 400 s, with `a938b7a6`. One machine lost five cores to other tenants, which caused 63 seals, a publish p99 of 20 s and 37,794 unresolved
operations, without a violation. So it has no valid latencies.

| Round | Duration | Backlog: objects, GB | Created a second | Deleted a second |
|---|---|---|---|---|
| 3 | 55 s | 1.18 million, 261 | 10,359 | 1,384 |
| 4 | 35 s | 1.43 million, 312 | 10,677 | 4,858 |
| 5 | 20 s | 1.56 million, 351 | 10,978 | 19 |
| 6 | 23 s | 1.70 million, 384 | 10,872 | 13,078 |
| 7 | 20 s | 1.52 million, 361 | 10,978 | 14,130 |
| 8 | 22 s | 1.34 million, 324 | 10,630 | 16,197 |
| 9 | 86 s | 1.62 million, 397 | 9,814 | 1,986 |

Deletions exceeded the creation in the three undisturbed rounds, and the run deleted 1.75 million objects, where the earlier one had deleted 12. Each round waits for every log, so slow nodes raise the backlog.

Without a lifetime, the backlog's objects stay flat, but its bytes grow with the live ones: 3,590 to 3,930 objects and 2.2 to 3.6 GB in 140 s, on three nodes at 400 parts a second. The repacker does not count
the [copies in a segment](repeated-segments.md#stored-bytes) as garbage, so they stay until the erasure period ends.
