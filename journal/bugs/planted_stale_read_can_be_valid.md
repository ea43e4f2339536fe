# The history checker's planted stale read could be a valid answer

**Found by** a run of `test_a_false_reply_is_detected[stale_min_revision]` on a loaded machine, which reported no violation.

**Cause.** The test replaced the answer of a read with `min_revision` by an earlier answer for that name. Such a read may come up to 30 s after its revision, so the earlier version can still have been current at that
revision. The record of the failed run was not kept, so this cause is inferred from the code.

**Fix.** The answer is planted only after a plain resolve has shown a newer version before the revision's instant. The checker and the assertion are unchanged.
