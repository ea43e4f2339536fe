# A store whose throughput is exhausted

## Problem

With 32 nodes on an emulator with one thread, [publishes took 3.6 s at the median](one-machine.md), against 0.6 s in 0.4.0. That thread takes about 400 MB/s, and the load
has about 240. The nodes' counters showed the rest: 38 to 58% of the sent bytes were repeated segments.

A full link of the node shows in large writes that are far slower than small requests. In a queue at the store both are slow, as in a brownout, where repeats help most. So the nodes
went on tripling their bytes. Version 0.4.0 has that fault too, and oscillates. Two later changes made it a collapse:

- After a timeout, overdue payloads go into packs. In a queue of 2 s, each pack times out, and its bytes are sent again. The real run had over 250 failed packs in 6 s.
- The pause after a failed pack is omitted while the store recovers from an outage, and every late answer counts as such a recovery.

Read proofs and new connections were among the first guesses. The fix changes neither.

## Design

| Change | Reason |
|---|---|
| The store has a queue once 24 small reads in a row, over at least 400 ms, take twice their usual median | A queue delays every request. A brownout multiplies the latencies, so some reads stay fast. |
| That counts as a standing queue, which ends repeats and first hedges | The signal and its consumers existed. |
| The repeats return at the existing rate of the headroom | All nodes see the queue end together. |
| No pack starts while small requests take as long as its timeout | It would fail. |

## Numbers

`deed-load-sim --store-mib` gives the store one queue. Cells have the publish p50 / p99 in ms of seeds 1 to 3. The brownout is `brownout --latency-correlation 0.5`, whose slow periods resemble a queue.

| Variant | `saturated_store` | The brownout's p99 |
|---|---|---|
| Before | 13% of the parts commit | 308, 316, 354 |
| Only without the failing packs | 54 to 86% commit; 9,820 to 14,665 / 19,935 to 33,843 | |
| Three times the median, and no least duration | 118 to 129 / 315 to 328 | 1,290, 384, 433, before the [retry of segments](one-machine-targets.md#brownout) was fixed; then 363, 396, 380 with hedges |
| The same, and the repeats return at once | 166 to 195 / 483 to 505 | |
| Three times, for 400 ms | 131 to 144 / 381 to 451 | Unchanged in seeds 4 to 6 |
| Twice, for 400 ms, with hedges | 142 to 164 / 343 to 406 | |
| **Twice, for 400 ms** | 127 to 130 / 316 to 340 | 296, 295, 297 instead of 294, 288, 280, in seeds 4 to 6 |
| The same, and the repeats return three times as slowly | 116 to 118 / 292 to 306 | Dropped: one more constant, and 48 s without full repeats after each queue |

The scenario is 10 s shorter than the runs from the fifth row on, and has a p99 of 345 to 410 in five seeds.

In `overloaded_store`, the load itself exceeds the throughput. With only the new signal, 28 to 39% of the parts commit, and about 15,000 stay unresolved. Without the failing packs, 66 to 71% commit, and
none stays unresolved. A limit of half the timeout gave 65 to 93%, which three seeds do not distinguish. The final constants give 74 to 96% in five seeds.

## Limits

- The repeats return until the queue does, so the p99 stays at about twice that of a store with spare throughput.
- A brownout of four or more times the usual latency looks like a queue, and loses the repeats.
- A node that has just started assumes a median of at most 30 ms. If reads always take over 60 ms, it repeats no segments for up to two minutes.
