# A repair reported no loss for a gap that a node of 0.3.0 has sealed

**Found by** the model-run test of the fix for [long zonal gaps](zonal_log_ends_at_long_gap.md).

**Symptom.** All three buckets lost slots 5 to 58 of 60, and a node of 0.3.0 took the table over. The part in the intact last slot was `not_found`.
fsck reported the gap. A plain `deed repair` then retired the log, listed no loss, and exited with 0. After a successor of 0.4, it lists the slots and exits with 1.

**Cause.** Version 0.3.0 seals the first lost slot, and checkpoints the shortened state. The repair derives losses only from the namespaces that it rebuilds.
This one is readable, and its binding no longer lists the log.

**Fix.** The repair lists a loss if the first slot without a segment holds a seal below the log's end, and then retires the log only with `--discard-lost`.

**Limits.** The loss names its slots, but no namespace. The intact later segments are not replayed, since the successor may have bound their names again.
The gap is visible only until the collector retires the log.

**Tests.** `AnyQuorumGapTest.RepairReportsTheLossAfterATakeoverAcrossAGap`, and the script of this name, which needs 0.3.0.
