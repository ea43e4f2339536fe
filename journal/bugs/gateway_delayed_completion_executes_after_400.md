# A delayed completion committed after its call got InvalidPart

**Found by** the model-run second client test of 2027-01-08, as a lead from reading the code.

**How it showed.** The retry of a CompleteMultipartUpload got 400 `InvalidPart`. The client uploaded the missing part, and the
delayed first try then created the object.

**Cause.** The gateway compares the stated parts, size and checksums with a listing before its transaction. Such a refusal
left no receipt.

**Fix.** Both checks abort the operation of the call before they refuse it, as UploadPartCopy does. If it has committed, its
receipt answers the request.

**Cost.** Such a refusal waits for one commit per try. A request without an invocation id has no operation to abort, as the manual states.

**Test.** `GatewayTest.ADelayedCompletionHasNoEffectAfterItsCallWasRefused`.
