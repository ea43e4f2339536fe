# A repair reports no loss for a gap that a node of 0.3.0 has sealed

**Open. Found by** the model-run test of the fix for [long zonal gaps](zonal_log_ends_at_long_gap.md).

**Symptom.** All three buckets lost slots 5 to 58 of 60, and a node of 0.3.0 took the table over. The part in the intact last slot was `not_found`.
fsck reported the gap. A plain `deed repair` then retired the log, listed no loss, and exited with 0. After a successor of 0.4, it lists the slots and exits with 1.

**Cause.** Version 0.3.0 seals the first lost slot, and checkpoints the shortened state. The repair derives losses only from the namespaces that it rebuilds.
This one is readable, and its binding no longer lists the log.

**Attempt.** A prototype of 24 lines reported a loss if the first slot without a segment held a seal below the log's end, and then retired the log only with `--discard-lost`.
It reported the test's gap, and the other repair tests and 150 damage seeds passed. It was not merged: it named no namespace, announced no discard, and did not recover the
intact later segments. Those cannot simply be replayed, since the successor may have bound their names again.

**Tests.** `ZonalGapTest.KnownBugRepairReportsNoLossAfterATakeoverAcrossAGap`, and the script of this name, which needs 0.3.0. Both are expected to fail.
