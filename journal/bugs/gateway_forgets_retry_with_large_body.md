# The gateway forgot a retry that failed before its commit

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it showed.** A PUT above `buffer-limit` committed, and its retry failed in an outage of the store. After `receipt-retention`, the next retry on that process replaced a later write.

**Cause.** `PutObject` recorded the retry only after it had staged the body. [An earlier fix](gateway_forgets_forked_retry_after_failed_upload.md) covered only bodies that fit in the buffer.

**Fix.** A retry is also recorded if its admission or the staging of its body fails.

**Test.** `test_a_retry_is_remembered_although_its_body_is_not_staged`, and the script of this name. No test covers the failed admission.
