# A rolling restart saturates limited links (open)

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it shows.** 24 nodes that use up to 90% of their links get SIGTERM within 20 s. In the 15 s after the last restart, p99 is tens of seconds.

**Cause.** Up to two thirds of the nodes lead nothing at once, and their clients and tables go to unrelated nodes. Afterwards a table returns only to
a sole writer, so forwarded operations stay at over 2,000 a second instead of 1,025, and the links stay full.

**Attempt.** With an earlier form of the fix of [the burst](burst_collapses_fleet_with_limited_links.md), the fleet kept committing its 1,500 parts/s, but p99 was
46 s after the last restart and 10 s a minute later. With the final form, on an overloaded machine, 1,282 parts/s committed after the last restart, with a p99 of 87 s.

**Untried.** Returning a table to its busiest writer while the network has no spare bandwidth. `Balancer::Rebalance` plans nothing while the log is
late, so that rule would have to tell a full link from a slow store. Each move also reads the tail of a log.

**Test.** The script is expected to fail.
