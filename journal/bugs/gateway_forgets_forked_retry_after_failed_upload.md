# The gateway forgot a retry whose upload had failed

**Found by** the model-run test of the gateway fixes. It was a regression of [an earlier fix](gateway_forked_call_depends_on_expired_call.md).

**Symptom.** A PUT of the C++ SDK committed, and its retry got 503 in an outage of the store. After `receipt-retention`, the next retry replaced a later write.

**Cause.** The try was recorded under a key with the digest of its content, and a failed upload has none.

**Fix.** Such a retry is recorded under its invocation id alone. Later retries take the earlier start of both entries.

**Cost.** Once the receipts of that time have expired, this gateway also answers 503 to retries of other content with that id and key.

**Test.** `test_a_colliding_retry_is_remembered_although_its_upload_fails`.
