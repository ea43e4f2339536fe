# A node on a throttled bucket degraded itself

In `throttled_collector_settled`, 3 of 14 seeds sealed a log, against 1 of 14 in 0.4.0, and the publish p99 rose from 2 s to 30 s. In seed 1, a node had declared itself degraded.

A node whose write limit is at its minimum suspects its own path, and compares a test write with those of its peers. One peer's write that got a permit at once sufficed,
although that peer was throttled too. A witness with a write limit now declines.

A related case is open. In `store_outage_on_limited_links`, 1 of 15 seeds sealed a log, both in 0.4.0 and in an intermediate build. In the latter, a node had degraded itself.
