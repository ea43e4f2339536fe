# Placement through restarts

## Problem

A rolling restart of the standard fleet had a p99 of 4.2 to 8.7 s. Each node gave its tables to a node that did not write them, and they stayed there, so forwarding
filled the links. In `limited_links_rolling_restart`, the p99 was still about 700 ms 20 s later. Also, logs merged only after a minute, because a merge could not be undone.

## Design

One cost chooses the receiver of an evacuation and the later moves: the share of a shard's operations that the node would not originate, times that node's load. So
a shard goes to a writer, and among equal writers to the idlest. A move must lower the cost by a fifth, also if the counts are off by 1.5 standard deviations.

`BandwidthHistory` chooses between that rule and merged logs, from the node's `LinkState` alone. Since a standing queue now undoes a merge, 5 s of a steady load suffice to start one.

## Gains

The figures are the worst p99 of 10 s in `limited_links_rolling_restart`, in seeds 1 to 5. Each row includes the kept rows above it.

| Change | ms |
|---|---|
| 0.4.0 | 823 to 1,655 |
| Evacuation to writers, and their return | 609 to 769 |
| A walk reads all acknowledged slots at once, and a small gain waits for up to 20 s (the wait was dropped) | 602 to 907 |
| A move reads only up to the release, and a small gain waits for up to 6 s (the wait was dropped) | 495 to 888 |
| Every move waits for 2 s | 503 to 961 |
| Background packs for merge outputs, a separate change | 395 to 491 |

Moves are not the main cost, as I had guessed: delaying them left the last nodes overloaded. The read after the release fell from 161 ms to 119 with the first
change of the walk, and to 86 with the second. A full refresh had chased the end of a log that kept growing. A move still pauses its table for about 370 ms: the release, that read, the binding and the marker.

Nine real processes restarted within 30 s (`run_local.py`, one run, load average about 35, unlimited links) had a p99 of 276 ms, and 517 in their worst second. No write failed.
Of its tries of a read, 36 failed; the generator counts those also if the next node answers.

## A restart of all nodes

The nodes began to serve with an empty view, so each took over every table that it wrote: nine logs were loaded 45 times. A server now waits for its first gossip
exchange, and announces its earlier addresses. Callers then ask it to adopt its former shards. `limited_links_full_restart` regains its p99 after 4 to 4.75 s in three of
five seeds, instead of one. The other two end at 312 and 445 ms. The backlog of the outage drains at about 1.4 times the load.

The first version assumed that `ReadMembers` returns the order of registration. It sorts by log id, so half of the nodes announced nothing.

## Merging logs early

`target_reference --nodes 32 --machines 32 --link-mib 600`, seed 1, from 20 s after the start. The last merge ends after about 17 s.

| `capacity` | Logs | Publish p50 / p99 | $ per million |
|---|---|---|---|
| 1,100 (kept) | 9 | 79 / 139 | 1.05 |
| 1,400 | 11 | 79 / 143 | 1.08 |
| 2,000 | 6 | 87 / 172 | 0.84 |

The targets of 75 / 125 and $0.70 pull in opposite directions, and both are missed. Fewer logs queue at their threads, and GETs, mostly for read proofs, cost $0.40 of the last row.

| Attempt | Result |
|---|---|
| Any lasting queue undoes a merge | A brownout moved 58 tables, since a busy thread looked like a queue. Once a link has been spare at a load, only a standing queue counts. |
| The sum of the gossiped loads shows whether the load is steady | A moving shard counts twice, which interrupted the merges. The node's own callers now stand for it. |
| The receiver predicts its thread's utilization | A limit of 50% changed no result, and 40% kept tables moving. Dropped. |

## Missed: a partition

`limited_links_partition`, seeds 1 and 2. The targets are 3 s and 1.5 times the requests. Read proofs have raised the usual requests since 0.4.0, which lowers the ratio by itself.

| Variant | Moves in 10 s | Slowest call, s | Requests |
|---|---|---|---|
| Before these changes, seed 1 | 342 | 13.2 | 4.7 times |
| Now | 309 to 367 | 5.4 to 5.5 | 2.7 to 2.9 |
| A side asks for a table 1.5 s after it has lost it | 220 to 245 | 5.5 to 7.0 | 2.6 to 2.8 |
| After 2.5 s | 152 to 159 | 9.3 to 9.6 | 2.5 to 2.7 |
| It keeps the other log's tail, and polls it a third as often | 242 to 284 | 6.0 to 7.5 | 2.7 |

None was kept. A table with writers on both sides must change sides unless operations cross through the store. That needs a relay for each leader, whose
objects an erasure must also delete. It is not built.
