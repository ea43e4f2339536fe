# A conditional PUT got 412 from its own first try during the upgrade

**Found by** the model-run test of the gateway fixes.

**Symptom.** A PUT with `If-None-Match: *` and the Rust SDK's `User-Agent` committed on 0.3.0. Its retry on 0.4 got 412.

**Cause.** Version 0.4 treats that request as one without an invocation id. But 0.3.0 bound no write marker, and an object with a derived operation id counted as that of another call.

**Fix.** Before a refusal, the gateway aborts the operation that 0.3.0 would have used, and answers 503 if that has committed. A first attempt only compared the id of the
current object, which missed a replaced one.

**Cost.** The refusal of a conditional write of the SDKs for C++ and Rust takes one more write for each try of the call so far, and eight with the CRT client.

**Test.** `test_a_conditional_retry_does_not_conflict_with_a_try_that_left_no_marker`.

**Since 0.5.0.** Format 4 fences the older gateways, so the fix was deleted before the release. That was wrong: the fence does not cover a first try that
committed before the upgrade, and the script failed again. The lookup of the older receipt is back.
