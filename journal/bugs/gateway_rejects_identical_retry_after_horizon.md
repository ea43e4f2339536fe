# A gateway rejects a retry that equals one whose receipt has expired

**Open. Found by** the model-run test of clients. It remains after [the fix for other content](gateway_forked_call_depends_on_expired_call.md).

**Symptom.** A retry of the C++ SDK wrote an object, which was then deleted. After the receipt had expired, another process's retry with the same invocation id, key and content
got 503 with `below_horizon`. Another gateway executes that retry.

**Cause.** `RetryTable` keeps the start of the first call until 65,536 later calls have displaced it, or the process ends. The later retry requires receipts back to that start.

**Why no fix exists.** The gateway gets the same requests if the first process has lost its answer and retries late. Executing that retry would undo the deletion,
[as it once did](gateway_forgets_forked_retry_after_failed_upload.md) for a later write. Acknowledging it without effect would lose the other process's write. Only an error is safe in both cases.

**Test.** `test_a_retry_is_executed_long_after_an_identical_colliding_retry` is expected to fail.
