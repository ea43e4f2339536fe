# The late retry of a create that had won got 412

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** A client without an invocation id repeated its PUT after 65 minutes.

**Cause.** The gateway recognized an equal current object only for an hour.

**Fix.** It does so for `receipt-retention`, like every other retry. The answer is 503, since equal bytes prove no win.
A retry with other bytes equals the request of a real loser, so no fix exists for it; it needs `x-amz-meta-deed-call-id`. A multipart upload that is repeated as a whole, and a write whose object was replaced, are still recognized only for an hour.

**Rejected without a build.** No limit at all, with which the create-if-absent of a content-addressed object would never get its 412.

**Cost.** A real loser with the winner's bytes gets 503 for a day instead of an hour.

**Test.** `RetryAgeTest.WinnerGetsNoConflictWithinTheReceiptRetention`.
