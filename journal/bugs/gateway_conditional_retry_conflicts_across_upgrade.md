# A conditional PUT got 412 from its own first try during the upgrade

**Found by** the model-run test of the gateway fixes.

**Symptom.** A PUT with `If-None-Match: *` and the Rust SDK's `User-Agent` committed on 0.3.0. Its retry on 0.4 got 412.

**Cause.** Version 0.4 treats that request as one without an invocation id. But 0.3.0 bound no write marker, and an object with a derived operation id counted as that of another call.

**Fix.** The retry gets 503 if the object has its content, and an id that was derived from its invocation id.

**What remains.** If the object was replaced since, the retry of a write on 0.3.0 still gets 412.

**Test.** `test_a_conditional_retry_does_not_conflict_with_a_try_that_left_no_marker`.
