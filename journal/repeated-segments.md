# Repeated segments

## Problem

A record took effect only when its segment and all earlier ones were proven, so it waited for the slowest of about three
PUTs. With a bare PUT at 60 / 200 ms (p50 / p99), 0.2.0 had 92 / 189 ms on one machine, after spending a fifth more PUTs
on early hedges. A queueing simulation showed that the ordering, not the batching, was the part that could be removed:

| Design, simulated at $0.70 per million parts | p50 / p99, ms |
|---|---|
| 0.2.0's protocol with fewer logs | 96 / 195 |
| Unordered acknowledgement, always hedged | 70 / 160 |
| Polling with read-backs | Gains only if a write is visible long before its reply |
| Each segment repeats two predecessors | 85 / 151 |
| Four predecessors, merge outputs in packs, a deeper pipeline (the roofline) | 65 / 104 |

Unordered acknowledgement gained 7 ms in a patch of the write path, and needs dependency tracking in every reader of a log.
Repeats keep the log ordered.

## A slot that survives only as a copy

A sealer may create its seal in slot k while the carrier of k is still in flight. The writer then acknowledges k. Three ways
to keep k's locations valid:

| Option | Verdict |
|---|---|
| The sealer writes the copy into slot k, and seals from the far end | Impossible in bounded time. Sealing a slot needs its carriers sealed first, and so on up to the pipeline depth. |
| The successor rewrites k's locations to the carrier | Every later record, hold and removal of that log may name k, and removals are read one segment at a time. Resolves would have to wait for the original. |
| Locations keep naming k; a read that finds no segment looks for the copy | **Chosen.** A copy is a whole object, so offsets are unchanged. The collector stores it under `KEY.copy` before it retires the log. |

The index does not know which segments have such a key, so the collector deletes both keys for the segments of retired logs.
Deletes are free, and most deleted segments belong to open logs.

## Restored processes

[identity.md](identity.md) requires that a process whose memory was restored acknowledges nothing that its earlier run
contradicts. Without copies, its PUT collides with the earlier run's. With copies, the earlier run may have acknowledged slot k
through any of three keys, and a successful PUT of one proves nothing about the other two. So the writer reads the other
keys beside each write. No cheaper check exists: a request shows one key, and LIST costs as much as twelve GETs.

We first believed that these reads were enough, and the Spin model agreed, because it checked only that no slot is
acknowledged twice. The simulator then found an acknowledged part lost. The restored process had already created slot k when
its check found the earlier run's carrier, and readers preferred the slot to the copy. The two versions look the same in the
store, whichever run wrote them. Waiting for the check before a write would cost 40 ms. Instead a reader fails on two versions,
and the restored process, which knows that it acknowledged neither, replaces its own with seals.

Two live writers with quorums of one in three cannot agree in one round. So the rule assumes that the earlier run's writes
have ended. If they have not, the log shows two versions and no reader guesses.

## Measurements

`deed-load-sim healthy --nodes 3 --shared-fraction 0 --rate-per-node 400 --duration 60`, seed 1. Other seeds move p99 by
about 5 ms. The flush interval is f / n median latencies for n records.

| Design | Publish p50 / p99 / p99.9 | $ per million | Uploaded KB per part | CPU µs per part | Resolve p50 / p99 |
|---|---|---|---|---|---|
| No repeats, early hedge, f = 3 | 92 / 187 / 231 | 0.87 | 66 | 1,080 | 43 / 135 |
| Always hedged, f = 3 | 70 / 139 / 161 | 1.53 | 115 | 1,152 | 42 / 106 |
| Always hedged, f = 20 | 85 / 166 / 196 | 0.71 | 114 | 1,077 | 43 / 127 |
| One repeat, f = 3 | 80 / 152 / 187 | 0.77 | 112 | 1,120 | 55 / 117 |
| **Two repeats, f = 3** | **81 / 141 / 173** | **0.83** | 160 | 1,187 | 56 / 111 |
| Two repeats, f = 6, batches of 0.7 MB | 88 / 154 / 179 | 0.71 | 156 | 1,169 | 57 / 117 |
| Three repeats, f = 3 (20 s) | 85 / 146 / 169 | 0.87 | 191 | 1,236 | 58 / 111 |
| Two repeats without the slot checks (unsafe) | 83 / 147 / 180 | 0.66 | 161 | 1,097 | 42 / 110 |

| p99, ms | No repeats | Always hedged, f = 20 | Two repeats |
|---|---|---|---|
| Reference brownout | 408 | 308 | 282 |
| Correlated latencies, late visibility | 218 | 193 | 180 |
| 45 MiB/s per connection | 204 | 186 | 171 |

- At equal cost, repeats beat always hedging by 12 ms. `bench/alternatives/always-hedge.patch` keeps the loser.
- The slot checks cost $0.17 per million parts, and 14 ms of a resolve's median, which waits for the slowest of four GETs. That misses
  the goal of 1.1 times the resolve latency without repeats at the median; its p99 is better.
- A third repeat gains nothing, because its bytes slow every PUT.
- The longest flush interval fell from 0.9 to 0.43 median latencies. With 2, 8 and 64 callers that each wait for their publish,
  the median went from 96, 95 and 89 ms to 67, 79 and 88 ms.
- The early hedge stays for a segment that nothing repeats, as in a log with a few writes a second.
- Copies stay stored as long as their carriers. With a retention period of zero, the churn test stores 1.76 times its live bytes
  instead of under 1.3.

## A fast store

On the `express` model, 3 MiB of copies take longer to upload than the write that they could overtake, and repeats
[halved an embedded node's throughput](node-cpu.md#the-embedded-node). The copies are now limited to what 64 MiB/s transfers in one
median write latency.

`bench/library/run.sh express 'publish --parts 60000 --concurrency 400'` on a quiet machine with 32 cores. The last two rows were
alternated; the first two are from the earlier measurement, so other changes lie between them and the limit.

| Build | Parts/s | p50, ms | p99, ms | Parts per CPU-second |
|---|---|---|---|---|
| 3 MiB of copies | 7,000 to 8,700 | 43 to 54 | 67 to 77 | 5,630, 4,530, 5,970 |
| No repeats | 12,600 to 13,400 | 25 to 26 | 56 to 57 | 8,480, 8,680, 9,380 |
| **Limited by the write latency** | 12,090, 13,370, 11,720 | 28, 25, 29 | 63, 52, 67 | 7,660, 8,850, 7,800 |
| 0.2.0 | 13,930, 13,160, 13,240 | 25, 25, 26 | 42, 49, 39 | 10,340, 8,860, 9,130 |

The limit recovers most of the loss. By the medians, the throughput is still 9% below 0.2.0's, the parts per CPU-second 15% below,
and p99 1.5 times as high. Most of that p99 is there without repeats too, and its cause is not known.

## Stored bytes

One simulated node's share
of the reference workload, with no retention, stores 1.9 times its live bytes after three minutes, and 1.2 times without repeats
(`build/release/bin/gc_test --gtest_filter='ChurnTest.Stays*'`).
