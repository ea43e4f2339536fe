# A node with a slow core relapses after its degradation (open)

**Found by** the model-run `review` of the changed tests of 2027-01-09, only in the load simulator. That of 0.3.0 shows it too.

**How it shows.** In `slow_cpu` with `--duration 90` and seeds 1 to 4, the slow node's own callers have a publish p99 of 1.7 to 13.5 s from 30 s on. No operation stays unresolved.

**Cause.** Not proven. It starts when `degraded_duration` ends. By then the node's usual rate is that of its idle period, so its load probably looks like more work.

**Attempts.** None.

**Test.** The target of `slow_cpu_after_degradation` in `sim/load/scenarios.toml` is marked `missed`.
