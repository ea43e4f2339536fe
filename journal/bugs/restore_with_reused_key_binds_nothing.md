# A restore with a reused key succeeded without binding parts

**Found by** the model-run test of the fixes of 2027-01-09, on commit 5e0ac63. [The markers of calls](restore_record_forgets_calls.md) introduced it.

**How it showed.** One `Idempotency-Key` was used for two states with one source and target. The second state had an earlier record. Its restore got 200, and the target stayed empty.

**Cause.** A marker did not name its state, so the request counted as a retry.

**Fix.** The marker has the revision and the point. Another state gets 422.

**Cost.** A call also gets 422 if it continues with the revision of another call's restart.

**Test.** `RestoreTest.RejectsAKeyThatHasRestoredAnotherState`, and `tests/reproductions/restore_with_reused_key_binds_nothing.py`.
