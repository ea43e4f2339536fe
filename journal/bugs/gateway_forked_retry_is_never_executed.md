# The retry of a forked copy was never executed after eight 404s

**Found by** the model-run test of clients.

**Symptom.** A forked job got 404 for one copy in eight runs. Once the source existed, the next run lost its first try, and all its retries got 503.

**Cause.** Each refusal took one of the eight generations of the shared id, and a retry had no other id.

**Fix.** [Markers replace those generations](gateway_try_executes_after_other_receipt_expires.md). A retry is executed on the condition that no identical request has committed,
and that no recent retry was answered. A higher limit was rejected, since each call would read the receipts of all earlier ones.

**Cost.** A repeated 404 is a transaction across namespaces. With 12 concurrent workers and the emulator's `s3` model, their copies took 311 instead of 143 ms at the median.

**Test.** `test_a_retry_is_executed_after_many_refusals_of_colliding_calls`.
