# One window of requests for each key range

Figures are simulated (`deed-load-sim`, seed 1) unless they say real. Real runs had a machine of 32 cores at a load average of 50 to 80. Nothing ran on 300 nodes.

## Problem

- **Timers multiplied the requests to a store that queues them.** With a fifth of the capacity for 10 s, 16 real nodes sent 2.5 times their usual rate, and needed 36 to 39 s to recover. Rounds of the head started every 200 ms, each read was
  hedged by a timer, and a timeout of 3 s discarded replies that the store had worked for.
- **The read rate limit started on random 503s, and outlasted them.** After 3 s with 9% of them, a takeover took 6.9 to 10.2 s on real processes, since it shared some tens of reads a second with its node's log.
- **The budget for overdue copies** charged a large segment up to 8 of its 4 copies a second, so a busy log stalled for 2 to 3 s after an outage.

## Design

[`request_window.h`](../src/flow/request_window.h) has the model, and [the protocol](../docs/protocol.md#congestion-control) the behavior. From the study's prototype come the count of requests in flight, which includes cancelled ones until a later answer,
and the rule that a copy needs evidence. The prototype had one window of 4 for all requests of a log, which cost two things.

| Price of the prototype | Remedy |
|---|---|
| A large segment on a slow link looked like a queue, so the log fell behind and its table was split. | Transfers above 256 KiB are never late. |
| A slow log without a queue lost its concurrency: a p99 of 3.6 s instead of 2.1. | The late window is twice the usual count, and grows with replies that are late and far out of order, which a queue does not produce. |

Deleted: the read limiter with its discount for logs, the purposes, refunds and four constants of the redundancy budget, the polling for overdue copies, and the resolver's use of `IsRecovering`.

## Steps

Each row adds to the one above. The cells of `saturated_logs` have the publish p99 in ms for the three periods of 2 s after the capacity returns.

| Step | `saturated_logs` | `slow_log_partition`, p99 |
|---|---|---|
| 0.6.0 | 3% of the parts commit | 1,878 |
| Windows for reads and copies | No commit for 6 s, in a harsher model of the queue | 5,035 |
| Segments wait for a window; reordering enlarges it | 2,876, 2,206, 1,521 | 2,141 |
| Writes are late after 300 ms instead of 750 | 2,387, 1,562, 1,652 | |
| No repeats while the log's reads have a queue | 2,085, 1,104, 996 | |
| One hedge without evidence for each round trip | 2,950, 1,655, 904; a relapse to 918 ms is gone | 2,625 |
| Reordering counts from 1.25 times the delay instead of 1.5, with twice the weight | 2,663, 1,529, 1,341 | 1,763 |

Hedges were the surprise. A queue of 100 ms is not late, but it puts every request beyond its p95, and the 24 hedges that each node's budget holds are 0.6 s of the store's capacity.

## Throttled reads

The guess was that only writes need pacing below one request in flight. It was wrong: a new bucket gives each of 300 nodes 18 reads a second, which is a window of 0.5. The cells have the reads sent, divided by the limit, and the settled publish p99 in `throttled_bucket_settled`.

| Law | Result | Failure |
|---|---|---|
| 0.6.0 | 1.13, 552 ms | |
| A 503 halves the window; all priorities tolerate 7% | 1.16, 1,589 ms | Data and the log get equal windows. |
| The log's window is at least 1 | 1.24, 359 ms; 1.66 with a log on each node | The log's demand alone exceeds the limit. |
| Takeovers have at least 4 in each range | 4.13 with a log on each node | Readers of delayed leaders load from the store, which delays more leaders. |
| Tolerances of 6, 10 and 14%; growth accelerates after 2 expected 503s | 1.26, 365 ms | The store's token bucket admits long runs, so the windows oscillate. |
| Tolerances of 5, 7 and 9%; a step of 0.25; acceleration after 6 | 1.13 to 1.21 | Bursts take 16 round trips to end. |
| **Consecutive 503s count four times** | 1.11 and 1.13; 523 and 692 ms (seeds 1 and 2) | |

So a window does not reopen within a few round trips after a *rate limit*: 20 accepted requests are no evidence against 5% of 503s. It does after heavier throttling, and 3 s of 9% hardly shrink it. The takeover's share is its own
window with a higher tolerance, not a floor.

Two things had depended on the old limit's persistence. Nodes without a log took it as the sign to store no packs, and otherwise took a third of the bucket's writes; their leaders now tell them. And the collector's reads were nearly free, so its window has a higher floor.
The write limit's floor rose from 1 to 2 a second, since five 503s in a row spaced a log's segments by a second.

## An outage on limited links

The cells have the medians of `drain_rate_fraction` and of the recovered p99 ratio in `store_outage_on_limited_links`, seeds 1 to 5.

| Variant | Medians |
|---|---|
| 0.6.0; the commit before the window | 1.20, 1.75; 1.02, 1.84 |
| A write is sent again once its read-back has had no reply for 2 s | 0.97, 2.04 |
| The same with a probe every 500 ms; every 250 ms | 0.95, 2.29; 0.83, 2.87 |
| **A write is sent again only after the store has replied to its read-back** | 1.13, 1.75 |

The guess was that rare probes find the end too late. Instead, each probe of a write was a large upload on a full link.

## A slow store path

`PlacementTest.NodeWithASlowStorePathIsDegradedUntilThePathRecovers` began to miss its 3 s. The window was not the cause: 1 of 61 seeds missed them with it, and 3 with its reaction to late replies turned off. One witness needed 200 ms for its write, so the
health check waited 1.5 s and was inconclusive. A second sample now starts after 750 ms beside the first.

## Real processes

| Case | 0.6.0 | With the window |
|---|---|---|
| `saturated_store`: until the p99 is below 1.5 s | 36 to 39 s | 2 s with a read timeout of 3 s, and 834 requests in the queue; 0 s with one of 8 s, and 406. The p99 is below 500 ms after 6 s. |
| `kill_after_throttling`: the slowest publish | 6.9 and 10.2 s | 1.4 s |
| `busy_log_stalls_after_long_outage` | 1.2 to 2.1 s | 0.8 to 1.2 s, of which the upload of 85 MB through the script's proxy is about half. Its limit is 1 s. |

## What remains

- [Listings beside a saturated store](bugs/saturated_store_machine_does_not_recover.md) still keep it saturated.
- `RateController` still paces writes and deletions, with its background fraction. The branches for throttled reads in `src/log` remain, and so do `IsRecovering`, for stall reports and packs, and the store-queue signal of `LinkMonitor`,
  which sees a queue of bytes that is shorter than 300 ms. Their removal was not tried.
- A store that turns slow with a constant latency looks like a queue for up to 20 minutes, and gets twice the usual requests in flight.
- A slow log keeps its tables. Leaving it needs the handover of a log.
- In `new_bucket`, the settled p99 was 21 s in 0.6.0 and is above 1 s. It is 629 ms with links of 100 MiB/s, and 649 ms without the shared table. That table's leader has a full link, because a throttled node stores no packs and splits no table.

The windows decide only when a request is sent, never what a reply proves, so no safety rule changes. Splits, joins, drops, renames, undos, views, backups, repairs, erasures and unloading see them only as latency.
