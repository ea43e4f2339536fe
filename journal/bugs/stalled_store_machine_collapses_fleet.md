# A stalled store machine collapses a fleet with limited links

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** A minute after one of three store machines had stalled for 30 s, 344 of 750 parts/s committed.

**Cause.** Every log has segments on that machine, so this is [an outage](store_outage_collapses_fleet_with_limited_links.md) followed by
[a burst](burst_collapses_fleet_with_limited_links.md). Up to eight nodes also found their store path slower than that of their witnesses, and
evacuated while the backlog filled the links.

**Fix.** Those of the two other bugs. A node also gossips that it is congested for 5 s after its log has waited 500 ms for the store, and a slow store path
degrades a node only while two thirds of its peers are not congested. The gain of this part alone was not measured on real processes, and the simulator shows none.

**Cost.** If more than a third of a node's peers have slow store paths too, it is not degraded.

**Test.** The script, and the scenario `store_outage_on_limited_links`. The simulator has only one store machine.
