# Slow nodes

## Problem

A leader with a tenth of its CPU or a slow path to the store answers pings, so it kept its tables, and all their writers
had its latency. A brownout looks the same from inside one node, and must move nothing.

## Design

The node judges itself. Its real work raises the suspicion, and its peers are the control group.

- **Store path or link.** After a request has waited 500 ms, the node and three peers write and read a test object at the same instant.
  Gossiped latencies would not do: they are seconds old at the start of a brownout, and an idle peer has none.
- **CPU.** Late timers show saturation. If a fixed computation of 25 us then takes four times its best duration, or the thread gets 15% of a core, the node is degraded.
  Otherwise it is only busy, and sheds all but its busiest table. So a table that would overload any leader does not tour the fleet.
- A release through a path that is 30 times slower takes seconds. Such a node asks its successors to seal its log instead.

## Numbers

`recovery_s` of `deed-load-sim`, seeds 1 to 5. Before, three of these scenarios never recovered, and `slow_link` took 10 s or more.

| Scenario | Seconds |
|---|---|
| `slow_cpu`, sampling every 100 ms | 2.75 to 3.5 |
| The same, every 50 ms once a timer is late | 1.75 to 2.5 |
| `slow_cpu_busy_table` | 2.25 to 2.75 |
| `slow_store_path` | 1.5 to 2.25 |
| `slow_link` | 1.25 to 1.5 |

## What failed

- With one test write, 3 of 20 runs of a brownout at five times the latency, followed by outages, sealed a log. The node now sends three, and the first counts.
- With writes only, lost read replies made the busiest node look like an outlier. The test now reads too.

## False degradations and relapses

Until 0.4.0, a saturated node that completed no more operations than before counted as slow. That rate omits the work of a takeover, so each successor passed its tables on.

| Change | Result |
|---|---|
| The fixed computation replaces the usual rate. It also decides after three samples. | `limited_links_slow_cpu`, seeds 1 to 5: from 478 to 861 ms to 323 to 433, together with the evacuation to writers. Background packs then gave 283 to 308. |
| A degraded node runs it 800 times before it recovers, which also shows a small share of a core. | No relapse in `slow_cpu_after_degradation`. |
| A takeover, throttling and a failure of the witnesses explain slow store requests, until their backlog has left the link. | `store_outage_on_limited_links` degrades no node in seeds 1 to 15, instead of one. Seed 2 still seals one log, for a reason that was not examined. |
| The log must have stalled for 1.5 times the test's timeout. | `BrownoutAndOutagesSealNobody`, after a reshuffle: from 2 failed seeds of 20 to 1. |
| Both of two witnesses must have answered. | None. |

The capacity now falls only after 2 s of congestion, so that a node that lags at its start still accepts its tables. That change was not measured alone.

## Lost time instead of late timers

The detector counted late timers, so a pause of 600 ms counted as little as three lags of 16 ms, and the timely timers after it cancelled that. A leader that was stopped again and again was never degraded.
A prototype added a second signal beside the count. Now one signal replaces both: the sum of the lags, less a quarter of the time between them. A lag counts only as far as it repeats a recent one, so a single pause has no effect.
A thread is starved if its CPU time explains less than half of that lag. That replaces the limit of 15% on its share of a core, which a busy leader that stutters exceeds.

| Real processes, one run each: the other callers' p99 after 5 s, in ms | 0.6.0 | The prototype | Lost time, on a busier machine whose healthy p99 is about 240 |
|---|---|---|---|
| Stopped for 250 of 500 ms | 413 | 161 | 224 |
| Stopped for 600 of 1,100 ms | 609 | 164 | 259 |
| Stopped for 36 of 40 ms | 250 | | 244 |

`starved_machine` recovers in 3.25 to 6.5 s over 14 seeds, both before and after. Its threads are hardly late, so the test of the network decides it, after a random wait.

## What remains

A core that is slow from the start of its node has no better duration to compare with. The node sheds tables, but does not report itself degraded.
