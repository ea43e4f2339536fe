# One flow control

## Problem

Version 0.4.0 had 17 mechanisms in seven directories, and four definitions of a congested network. A backlog delayed new calls for half a minute, and one throttled prefix
failed the reads of all others. All figures below are from `deed-load-sim`, with the seeds 1 and 2 where two are given, and otherwise one.

## Design

`src/flow` has no I/O, and `FlowTuning` lists its constants, apart from those of `RateController`, `LatencyTracker` and `PathMonitor`.

| Part | Replaces |
|---|---|
| `LinkMonitor` | `IsBandwidthScarce`, and the repeat budget as a signal |
| `RedundancyBudget` | The budgets for retries, early hedges, large hedges and repeats, and `HedgeLimit` |
| `BacklogLimit` | The transit-delay limit, and the time that a credit wait reserved on a congested network |

The 18 mechanisms, with `SurgeDetector`, are now 14, and the early bypass adds one. The controllers in `src/attempt`, `src/peer` and `src/flow` have about 2,860 lines, against 2,463 in 0.4.0,
so the target of fewer lines is missed. `PathMonitor`, the failure detector's `IsNetworkCongested` and `SurgeDetector` are still separate signals.

## Each mechanism turned off

These runs used an intermediate build. Latencies are the publish p99 in ms.

| Mechanism | Scenario | With | Without | Result |
|---|---|---|---|---|
| Store rate limiters | `throttled_bucket` | 579 | 12,707 | Kept |
| Flush pacing | `limited_links` | 236, 234; $2.3 | 272, 277; $8.3 | Kept |
| Repeats | `target_brownout` | 261, 253 | 1,252, 1,594 | Kept |
| | `limited_links` | 236, 234 | 217, 237 | |
| The headroom's limit on repeats | `limited_links` | 236, 234 | 319, 359 | Merged |
| Early hedges | `target_brownout` | 261, 253 | 269, 267 | Merged |
| The budget for hedges and retries of all sizes | `target_brownout` | 261, 253 | 268, 257 | Merged; unit tests need it |
| The limit on overdue copies | `stalled_store_path` | 1,519; $1.82 | 1,478; $1.91 | Merged |
| Transit-delay limit | `one_table_congested_link` | 4,866 | 4,916 | Deleted |
| Reserved time of a credit wait | The same | 4,866 | 4,866 | Deleted |
| Mean round trip in the ping timeout | The same | 4,866 | 4,866 | Deleted |
| Inline limit | The same | 4,866 | 5,211 | Kept |
| `SurgeDetector` | The same | 4,866 | 6,559, one seal | Kept |
| Adaptive ping timeout | 5 to 10 s after an outage | 1,195 | 2,180 | Kept |
| Credits by the log's delay | The same | 1,195 | 816 | Its target is now 2 s; it bounds a slow link's log |
| Degradation | `slow_store_path` | 1,798 | 15,169 | Kept |
| Splitting by bytes | `one_table_full_link` | 179 | 1,229 | Kept |
| Client queue; leader queue; credits | `overloaded_table` | 3,316 | 2,709; 2,650; 3,206 | Kept. This scenario shows no gain; `burst` and `hot_table` were not tried. |
| Merging of logs | `target_reference` | 146 | 146 | Kept. The two runs were identical, so they show nothing. |

The memory budget was not turned off. Without repeats, the brownout's p99 was 367 before the budgets were merged. The probable cause is that hedged reads use up the shared requests.

## The backlog

An operation is overdue if its id is 2 s old and its node has lately had a timeout. The table has the p99 of the calls that start 10 to 15 s after the fault, and the drain rate as
a fraction of the links' spare rate, in the same intermediate build.

| Option | After an outage | After a burst |
|---|---|---|
| No queue | 12,108; 0.97 | 1,034; 0.76 |
| Overdue operations wait, with a target of 4 write latencies | 21,687; 0.64 | 967; 0.60 |
| Their payloads also go into background packs | 2,313; 0.71 | 490; 0.45 |
| The same with 6 latencies | 17,834; 0.71 | 680; 0.55 |
| With 2.5 latencies, and no credits by the log's delay | 615; 0.68 | 565; 0.38 |

The chosen target is 3 latencies. It favors new calls, and misses the drain rate: links share their bandwidth equally, so a backlog that fills them delays new calls.
`recovery_s` is noisy, since it compares every window with one baseline of a few seconds. One run without any burst had 68 s.

## Steady latency

No remedy brought `limited_links` from about 96 / 235 to 90 / 180: a minimum of repeats gave 240 and 249, shorter flush intervals 235 and 249, and packs from 100 KB 244 and 253.
A bare PUT has a p99 of 200 ms, and repeats that would hide it queue on the link. In `target_brownout`, a flush interval of 0.3 latencies gave 228 and 255 for 21% more cost, and three repeats 249 and 269.

## Timeouts

Every GET and PUT of the reader and the resolver has one inactivity timeout of 10 s, instead of a deadline by its size. Removing the stall timeout of loads failed: a load that all callers had left never ended,
as `SlowLinkTest.LoadEndsWhileTheStoreFails` showed. It first needs cancellation in `Coalescer`.

## Three failures after the merge

Traces of the requests showed the causes. None of the faulty code was part of the merge.

| Test | Cause | Fix | After it |
|---|---|---|---|
| `ThrottledLogSendsLargerBatchesAndReportsItsLimit` | Under a limit of the bucket, the check of S99 retried its 32 further keys 278 times. Writes of registers start no limiter. | Each key gets one write, and 28 are omitted if the store throttles one of the first four. | 30 of 30 seeds pass |
| `NodeWithASlowStorePathIsDegradedUntilThePathRecovers` | A slow witness raised the required log delay above that of a log that had not advanced at all, so a second check was needed. | The check waits for the difference if the log has not advanced. | The table moves in time with 30 of 30 seeds. Two of them still exceed the latency limit of 3 s, with 4.3 and 5.0 s; the cause is unknown. |
| `throttled_bucket_settled` | A leader's reads cost 1/8, but each counted fully for the accepted run. After 2 s without throttling its limit rose from 9 to 49, and took 30 s to fall. | The read limiter weights that run by the cost. So a leader also probes later after the throttling has ended, which was not measured. | Seeds 1 to 4 send 1.06 to 1.08 times the read limit, instead of 1.13 to 1.16 |

For the last one, the square root of the cost gave 1.07 to 1.09, a floor of three reads 1.12 to 1.16, and proofs with one round 1.08 with seed 1. A lower floor for key ranges changed nothing.
