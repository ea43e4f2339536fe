# Slow nodes

## Problem

A leader with a tenth of its CPU or a slow path to the store answers pings, so it kept its tables, and all their writers
had its latency. A brownout looks the same from inside one node, and must move nothing.

## Design

The node judges itself. Its real work raises the suspicion, and its peers are the control group.

- **Store path or link.** After a request has waited 500 ms, the node and three peers write and read a test object at the same instant.
  Gossiped latencies would not do: they are seconds old at the start of a brownout, and an idle peer has none.
- **CPU.** Late timers show saturation. If the node then completes no more work than before, it has become slow, and is degraded.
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

## What remains

A node that is slow in CPU from its start has no usual rate to compare with. It sheds tables, but does not report itself degraded.
