# No alert fired for a lost checkpoint, binding or `gc/state`

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** Every read of a table was `corrupt`, or the collector was dead, and no rule of `ops/alerts.yml` fired.

**Cause.** Only missing file data was counted. Without `gc/state`, the collector's gauges are absent, and no rule noticed that.

**Fix.** `NodeCore::RunUntilClosed` counts every `corrupt` result in `deed_node_corrupt_errors_total`, which `DeedCorruption` uses.
The new `DeedCollectorStateUnreadable` fires if no node can read the state for 10 minutes.

**Cost.** Operators must install the new `alerts.yml`.

**Test.** `test_lost_binding_is_counted_as_corruption` in `tests/e2e/test_metrics.py`, and `ops/alerts_test.yml`.
