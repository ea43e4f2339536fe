# After two forked workers got 404 for a copy, later workers got 503

**Found by** the second client test, a model-run test, on commit 88ec309. It was a cost of [an earlier fix](gateway_delayed_copy_executes_after_404.md).

**How it showed.** Two workers copied a missing source within one second. Once the source existed, the copies of other workers failed.

**Cause.** The second worker's request equals a resend of the first one's, so it was not executed, and got 503. Its retry stored a refusal, which
stops the first tries of the next 30 minutes.

**Fix.** A copy that stops at a refusal reads its source, and gets the 404 if that is still absent. This answer is right for both calls, and causes no retry.

**What remains.** A retry that really gets 404, after a lost request, still stops identical calls with its id. They equal its delayed first try.

**Test.** `test_colliding_copies_of_a_missing_source_all_get_404`.
