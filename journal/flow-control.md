# One flow control

## Problem

Version 0.4.0 had 17 mechanisms in seven directories, and four definitions of a congested network. A backlog delayed new calls for half a minute, and one throttled prefix
failed the reads of all others. All figures below are from `deed-load-sim`, with the seeds 1 and 2 where two are given, and otherwise one.

## Design

`src/flow` has no I/O, and `FlowTuning` lists its constants, apart from those of `RateController` and `LatencyTracker`. Both simulators vary them.

| Part | Replaces |
|---|---|
| `LinkMonitor` | `IsBandwidthScarce`, the repeat budget as a signal, `PathMonitor` and `NetworkDelay` |
| `RedundancyBudget` | The budgets for retries, early hedges, large hedges and repeats, and `HedgeLimit` |
| One background pack at a time | `BacklogLimit`, the transit-delay limit, and the time that a credit wait reserved on a congested network |

`SurgeDetector` is deleted. Two of its uses were needed: no move for 5 s after a takeover, which is now part of a node's backlog, and no degradation during a rise of the load,
which `BandwidthHistory` now reports. Without the second, one seed of `burst_on_limited_links` degraded a node, and had 27 times the usual p99 afterwards.

The target of fewer lines was first missed, and [later met](#third-pass). All of `src/flow`, the admission, credit and queue files of `src/peer`, the budgets, limiters and controller of `src/attempt`, and `SurgeDetector` have
2,453 lines together. The same selection had 2,289 in 0.4.0, and 2,744 before `LinkMonitor` became the only signal.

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

A second pass followed the background packs below. Latencies after an outage are `recovered_p99_ms` of `store_outage_on_limited_links`, which is 593 and 583 with everything.

| Mechanism | Without it | Result |
|---|---|---|
| Overdue payloads use packs | 6,463 and 5,785 after an outage | Kept |
| Payloads wait while the own log is late | 559 and 708 | Deleted |
| A late segment ends the headroom | 609 and 524 | Deleted |
| One credit after a timeout | 643 and 586; `overloaded_table` 3,321 instead of 4,979, without the slow start too | Deleted |
| Credits by the log's delay | 673 and 558; a burst drains at 0.73 and 0.74 instead of 0.92 and 0.87 | Kept |
| Slow start at a new leader | The other shards of `default_split_killed_leader` have 1.21 to 1.38 times their p99, instead of 1.08 to 1.21, in four seeds. `limited_links_partition` has 2,656 instead of 3,351. | Kept |
| Inline limit | `hot_table` commits 60% instead of 68% | Kept |
| Bypass of a congested leader | The p99 of `burst_on_limited_links` is 6,360 and 4,615 instead of 4,234 and 3,719. `one_table_congested_link` has 4,704 instead of 9,188. | Kept; it also starts splits |
| The link's delay in the hedge delay | 677 and 555 | Kept for slow links, which these scenarios lack |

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

### One background pack at a time

That limit followed the latency of whole operations. On the real fleet, one slow leader therefore shrank it for all others: 1,818 operations a second waited in it, and
1,989 timed out. The merges of the backlog's parts also passed it by. It is deleted. On a busy link, the packs of merge outputs and overdue payloads now take turns, so the
backlog is one transfer that needs no controller.

| Seed 1 | The limit | One pack at a time |
|---|---|---|
| After a burst: the usual p99; drain rate | After 28 s; 0.62 | Within 10 s; 0.92 |
| After an outage | After 50 s; 0.77 | After 20 s; 1.21 |

Packs of 512 KiB drained more slowly (0.99 after an outage), and 1 MiB was no better than 2 MiB. From 10 to 30 s after an outage, the p99 is 1.26 to 1.47 times the usual one,
against a target of 1.25: one further transfer halves the bandwidth of a new one. The drain rate after a burst is 0.29 to 1.37 in five seeds, since its last call decides it.
The price is paid by merges, whose p99 during the burst is 11 to 25 s.

## Steady latency

No remedy brought `limited_links` from about 96 / 235 to 90 / 180: a minimum of repeats gave 240 and 249, shorter flush intervals 235 and 249, and packs from 100 KB 244 and 253.
A bare PUT has a p99 of 200 ms, and repeats that would hide it queue on the link. In `target_brownout`, a flush interval of 0.3 latencies gave 228 and 255 for 21% more cost, and three repeats 249 and 269.

With the later bypass, `limited_links` has about 99 / 220. About 1% of its parts exceed 256 KiB and take two serial writes, and the links have no room for repeats.

| Remedy | Seeds 1 to 3 |
|---|---|
| Packs for merges whatever the link's state, and from 96 KiB | 90 / 249, 89 / 246 |
| The same with a least headroom for repeats | 94 / 263, 92 / 251 |
| A flush interval of 0.43 latencies instead of 0.9 | p99 228, 228 and 208, for 15% more cost |
| 0.25 latencies, and packs for all merges | 89 to 91 / 196 to 228, for 60% more cost |

`target_reference --nodes 32 --link-mib 400 --warmup 18 --duration 5`, with one seed, had 79 / 138 at $0.90 with 11 logs. A capacity of 1,800 gave 81 / 138 at $0.72 with 6 logs, and
twice the flushes 74 / 134 at $0.81. The capacity is now 1,400, the least that needs two logs in a zone. `target_brownout --warmup 20` has 249, 257 and 265. With its own
warm-up, the logs merge during the brownout, where a move takes a second.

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

## Third pass

The selection now has 2,288 lines, against 2,289 in 0.4.0. The pass removed 207 lines of it, and the signal of a [saturated store](saturated-store.md) added 42.

```sh
cat src/flow/*.{h,cc} src/peer/{admission_controller,credit_window,fair_queue,request_scheduler}.* \
    src/peer/demand_meter.h src/attempt/{request_limiter,store_controller}.* | wc -l
```

Each row turns one mechanism off. Latencies are the publish p99 in ms, one for each seed.

| Mechanism | Scenario | With | Without | Result |
|---|---|---|---|---|
| No new segment while two are rejected | `throttled_bucket_1000_settled` | 602, 776, 1,054 | 564, 734, 1,131 | Replaced by a pipeline of three in `LogWriter` (5 lines) |
| A log's retry borrows a permit | The same | | 685, 656, 1,353 | Deleted. Without both, 2 of 11 seeds of `ThrottledLogSendsLargerBatches...` exceeded the limit; with the pipeline of three, none. |
| Shedding by an estimated wait | The same | | 718, 872, 750 | Deleted. Such a request now fails after half of its timeout. |
| A log's reads overdraw the balance | `throttled_bucket_settled` | 392, 475, 451 | 478, 302, 367 | Deleted |
| Only reads weight their run by cost | `throttled_bucket_1000_settled` | 1.09 to 1.13 times the write limit | 1.03 to 1.09 | The switch is deleted. That build also lacked the overdraft. |
| Repeats draw on the budget | `limited_links`; `target_brownout` | 219, 213, 220; 274, 309, 520 | 211, 216, 219; 274, 314, 520 | Deleted. The link's headroom alone limits repeats, so the budget covers only hedges and retries. |
| The link's delay in the hedge delay | `store_outage_on_limited_links`; `slow_link` | 589, 531 | 698, 524; identical | Deleted |
| A standing delay for each flow | `hot_table`, other tables | 394, 416 | 379, 357 | Deleted; the scheduler has one. That build had the other deletions too. |
| Halving the credits in short terms | `limited_links_partition` | 3,605, 7,239, 3,439 | 3,704, 5,822, 4,118 | Deleted |
| `min_path_state` | | | | Deleted. It was a test hook; tests now set the thresholds. |
| A write's cost by its size | `throttled_bucket_1000_settled --nodes 18` | 584, 699 | 751, 943 | Kept |
| Retries go first | The same, after the first three deletions | 603, 853 | 923, 1,038 | Kept |
| Slow start at a new leader | `default_split_killed_leader`, other shards | 1.07 to 1.20 times | 1.15 to 1.31 | Kept |
| Inline limit; clients wait for credits | `hot_table` | Commits 72% | 59 to 63%; 64 to 66% | Kept |
| No takeover soon after an outage | `store_outage_on_limited_links` | 589, 531 | 735, 717 | Kept. `StoreDelay` is now two members of `StoreController`. |
| No pack for a short queue | `target_one_table` | $0.49 to 0.63 | $0.65 to 0.66 | Kept |
| No overdue copy beside a large transfer | `TransfersOnASlowLinkAreSentOnce` | At most 26 GETs | 41 | Kept |
| A namespace's share of the buffer | `hot_table`; after an outage | | Identical | Kept. No scenario reaches it, but nothing else isolates a blocked table. |
| Six rules of `RateController` | Its unit tests | | Each fails one or two | Kept |

A caller's windows, payload bytes and offered load were three maps with three ways to expire, and are now one. The two sets of limiters for key ranges are one too.

### What three later mechanisms replaced

| Mechanism | It replaced |
|---|---|
| Batched wake-ups (`8bd0677e`) | None. The same commit replaced the rule that starts the I/O threads. |
| Kept store connections (`dc484a0e`) | None. It is an exception to the choice of the most recently used connection. |
| The successor check of a restore (`496fa5bd`, `28190c97`) | None. It is no flow control. |
