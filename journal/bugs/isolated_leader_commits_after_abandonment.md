# An isolated leader acknowledged a part after a repair had abandoned its buckets

**Found by** the model-run tester `test-zonal`, in the first fix of [the paused leader](paused_leader_commits_to_abandoned_buckets.md). No release has it.

**Symptom.** A batch was closed before the repair's fence, and reached the two buckets after the repair. It was acknowledged, although a successor had committed the same name.

**Cause.** Two open mirrors let any read of the head after the close of the batch confirm it, however late the write was. The model only required that later batches fail.

**Fix.** The head is read after the write, as in a standard log. The check of the mirrors remains, but no acknowledgement depends on it any more, so it could be removed to save two zonal round trips.

**Cost.** The publish p50 / p99 of `deed-load-sim zonal` rose from 34 / 61 to 52 / 84 ms.

**Tests.** `EarlierBatchIsNotAcknowledgedAfterTheRepair` in `tests/node/zonal_test.cc`, and `model/zonal_abandonment.pml`.
