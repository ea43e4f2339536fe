# A second sealer ignored the recorded end after a loss

**Found by** the model-run tester `late_fixes`. It is a case of [lost last segments](known_5_lost_last_segments.md).

**Symptom.** The store lost the seal of a log and its last segment. A later sealer read the [recorded end](delayed_segment_replaces_seal.md), found one segment less, and sealed there without a report.

**Cause.** The record served only as an upper bound.

**Fix.** It also counts as a witnessed position (S97), so the seal fails with `corrupt`. `deed fsck` does not read the record, and reports the loss only once such a sealer has stored that position in the head.

**Tests.** The script, and `LogTest.SecondSealerReportsALossBelowTheRecordedEnd`.
