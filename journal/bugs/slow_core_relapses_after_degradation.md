# A node with a slow core relapses after its degradation

**Found by** the model-run `review` of the changed tests of 2027-01-09, only in the load simulator. That of 0.3.0 shows it too.

**How it shows.** In `slow_cpu` with `--duration 90` and seeds 1 to 4, the slow node's own callers have a publish p99 of 1.7 to 13.5 s from 30 s on. No operation stays unresolved.

**Cause.** A degraded node has no work, so it looked healthy when `degraded_duration` ended. Its usual rate was then that of its idle period, and its load looked like more work.

**Fix.** The node times a fixed computation, and stays degraded while that is slow ([slow-nodes.md](../slow-nodes.md)). Its callers have a p99 of 132 to 147 ms after 45 s in seeds 1 to 3.

**Test.** `slow_cpu_after_degradation` in `sim/load/scenarios.toml`.
