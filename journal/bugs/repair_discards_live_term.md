# A repair deleted what a restarted node had acknowledged

**Found by** the model-run `repair` test, on 0.3.0.

**Symptom.** A node restarted during `deed repair --discard-lost` of a lost receipt pack. Its 20 new parts were gone, and the
repair listed only the receipts.

**Cause.** The diagnosis read the current binding, but skipped a term whose log was newer than the survey, and took it for empty.
The new binding then replaced that term unconditionally.

**Fix.** The diagnosis includes every bound log, and scans the open ones again after it has read the binding. The next term is
bound only on the binding that was diagnosed, and a conflict starts another try (S73). Lost receipts no longer need a rebuilt
namespace; see `repair_binds_term_twice.md`. Reading the code found the same mistake for heads: a rebuilt head could undo the
checkpoints of one that was restored after the survey. It now only advances.

**Cost.** A repair gives up after eight conflicts, without harm.

**Test.** `DiscardOfReceiptsKeepsWhatARestartedNodeAcknowledges`, `PausedRepairKeepsWhatFollowsASecondRepair` and
`RebuiltHeadDoesNotUndoTheCheckpointsOfARestoredHead` in `tests/repair/concurrency_test.cc`. The damage scenario checks that no
write of a repair replaces a bound term.
