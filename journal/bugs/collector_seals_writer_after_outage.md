# The collector sealed a healthy writer right after an outage

**Found by** `SealingTest.OutagesDuringAPartitionSealNobody`, once [a later read of the head](paused_restored_leader_reuses_collected_slot.md) had shifted its random timing.

**Symptom.** A writer that its peers could not reach was sealed 1.5 s after a store outage had ended. Nothing was lost.

**Cause.** An outage restarted the collector's timeout for silence, which a short interval makes shorter than 2 s. The writer had used up its retry budget, and sent its head only about that often.

**Fix.** After a late observation, that timeout starts up to 3 s later (`FailureDetector::Timeouts::recovery`). Takeovers are unchanged.

**Tests.** That test, and `FailureDetectorTest.WriterHasTheRecoveryTimeAfterAnOutage`.
