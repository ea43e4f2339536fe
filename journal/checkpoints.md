# Checkpoints of busy and large namespaces

## Problem

The reference workload's shared table takes 4,800 operations a second. After five minutes it has 152,000
parts and 1.4 million receipts, and its successor has about 0.8 s of the 2 s failover target to load them.
A checkpoint was also one PUT, built whole in memory, which limited a node to 5 GB of manifests.

## Method

`deed bench --rate 4000 --duration 300` on three nodes with `--gc-retention 20` and
`bench/workloads/shared_table.json`, then `deed-library-bench load --namespace NAME`, on the `s3` model. The
machine's 32 cores had a load average of 30 to 60, so times vary by about 100 ms. Stalls were found with a
temporary patch that prints each coroutine step above 3 ms with its CPU time.

## Loading

Each row has three to five loads. Rows with another number in the second column read another pool, at another
point between two snapshots, so their bytes differ by up to a fifth for that reason alone.

| Change | Pool | Time, ms | MB | GETs | Longest step on the node's thread |
|---|---|---|---|---|---|
| Version 1 | 1 | 1,110 to 1,330 | 240 | 137 | 35 to 43 ms |
| Parse and apply on workers, read the sections beside the tail | 1 | 980 to 1,040 | 213 | 124 | 2 to 5 ms |
| Net deltas, sections of 1 MiB instead of 2 | 2 | 530 to 570 | 213 | 257 | 1 to 11 ms |
| zstd on sections; serialized parts, converted in parallel | 3 | 540 to 580 | 144 | 278 | 1 to 2 ms |
| 96 reads in flight, instead of an in-order window of 64 MiB | 3 | 430 to 650, median 510 | 147 | 280 | 1 to 3 ms |
| The same code with later changes to receipts | 4 | 440 to 600 | 176 | 420 | 1 ms |

The roofline on this machine is four serial round trips, three waves of reads and the slowest read: about
350 ms, by calculation. Compression gains nothing on loopback. It is kept because a link of 400 MB/s needs
530 ms for 213 MB and 360 ms for 144 MB. Manifests shrink by 1.84 and receipt runs by 1.08, at level 1.

**Net deltas.** A version 1 delta repeated every change, though 8 of 9 added parts were removed within it.
Between two snapshots a load grew to twice the state and replayed up to 200,000 operations, by calculation.
Two other designs were rejected without being built:

- Keeping the changes and dropping only the manifests of short-lived parts needs no new format version, but
  replays every operation and compresses every receipt again.
- Listing the short-lived names in each delta lets a follower apply it anywhere, for 13% more bytes. The
  follower instead remembers the names that it took from the tail, and unbinds them first.

**What remains.** A load is linear in the state: about 30 MB per minute of this table's life, half of it
receipts, which stop growing after 15 minutes. On a link of 400 MB/s it would pass 1 s after about 13
minutes (extrapolated). Only a standby that follows the log makes it constant. That was not built.

## Stalls

| Step on the node's thread | Before | Change | After |
|---|---|---|---|
| Capturing a snapshot of the shared table | 52 ms at 150,000 parts | Parts are collected in steps of 4,096, and the checkpoint's own segments correct the names that changed. Replaced versions are in shared blocks. | None above 10 ms |
| Folding a round of 300 logs (`collector_benchmark --objects 9000000 --rounds 10`) | 18 steps of 10 to 26 ms, and 6 of 10 to 16 ms for candidates | A deque instead of a growing vector; a yield every 8,192 changes | None above 10 ms |
| The repacker | None above 4 ms | | |
| A listing of 10,000 parts | 10 to 30 ms | Not changed | 10 to 14 ms |

The first guess was that these stalls explained the fleet's slower 100 s run. They are too rare and too short
for a p99 of 544 ms: on one machine the five-minute run had 228 / 278 ms at p99 / p99.9 before, and 251 / 317
with net deltas alone. The second guess was the repacker. With reference sizes it copied nothing in 130 s at the
default interval, and 467 MB in 120 s at 5 s, since it waits for each relocation. Runs with reference sizes slowed
down whenever other programs saturated the machine, so they could not show the cause.

## Bounded objects

| Option | Result |
|---|---|
| A multipart upload | Not built. It is not one conditional request, so it needs its own proof of authorship. |
| A new kind of object for sections | Not built. The collector, the sweep and fsck would each need a new rule. |
| Overflow checkpoints (chosen) | Each is a valid checkpoint of its predecessor's position, so S8 and the collector are unchanged. |

`deed-library-bench publish --parts 330000 --files 300 --part-bytes 1200` writes 6.4 GB of manifests. A
`deed node` took them over in 3 s and wrote its snapshot in about 35 s, as about 350 objects with 3.3 GB. Its peak
memory rose from 6,697 to 6,786 MiB meanwhile. The log gets no other checkpoint during that time, so its tail grows
and a collector round waits.

## Large records

`deed-library-bench takeover` on a million parts publishes into another namespace of the leader, and reads
it, during a snapshot and a drop. One run each:

| | Snapshot | Other publish | Other resolve | Drop | Other publish | Other resolve |
|---|---|---|---|---|---|---|
| The leader is busy throughout | 3.5 s | 3.4 s | 3.2 s | 2.8 s | 2.8 s | 2.6 s |
| Only the record's namespaces are frozen | 4.3 s | 2.2 s | 0.11 s | 3.2 s | 2.0 s | 0.27 s |

Planning was 1.1 to 1.4 s of that, and appending 1.5 to 1.8 s, mostly copies and page faults. Reserving each
continued segment's buffer made no difference beyond the noise, and was removed.

Other writes still wait for the record's segments, since they follow it in the log. To end that, segments would
list the namespaces of an unfinished record, and readers would hold back only those. That changes S5, the
segment format and the models, and was not built.

## Collector requests

With the default 16 member shards, the one-node churn test sent 0.103 requests per part against a budget of 0.1.

| Change | Collector | Repacker |
|---|---|---|
| Before | 0.062 | 0.041 |
| The actor reads its own short lists and runs from its cache | 0.055 | 0.045 |
| The repacker passes once per settle delay instead of once per interval | 0.054 | 0.041 |

The first change does not touch the repacker, so its figure varies by 0.004 with the schedule alone.
