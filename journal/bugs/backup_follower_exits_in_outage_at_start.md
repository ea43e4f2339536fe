# A follower exited if it started during an outage

**Found by** the model-run tester `reports`.

**How it showed.** It exited with `unavailable` if either store was unreachable for its timeout.

**Cause.** Only the runs were repeated, and not the opening of the pools.

**Fix.** With `--follow`, the whole start is repeated after a transient error. The metrics server outlasts these tries.

**Cost.** A follower with a wrong endpoint keeps trying, as a node does.

**Test.** `test_follower_starts_during_an_outage`.
