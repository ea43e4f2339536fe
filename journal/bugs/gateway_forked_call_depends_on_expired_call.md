# A forked retry got 503 because of an old call with other content

**Found by** the model-run test of clients.

**Symptom.** A forked job's PUT needed a retry. Once its receipt had expired, each retry of a later run got 503, although its content was new.

**Cause.** `RetryTable` kept the start of a call by its invocation id alone. The later retry required receipts back to the start of the earlier call.

**Fix.** For an id that may collide, the table's key has the digests of the mutations and of the content, like that of the operation.

**What remains.** An identical retry still gets that 503, because it equals a late retry of the earlier call.

**Test.** `test_a_retry_is_executed_long_after_a_colliding_retry_with_other_content`. The script's other cases, and `gateway_copy_executes_twice_after_refusal_expires`, show
[the expiry of a refusal](gateway_try_executes_after_other_receipt_expires.md).
