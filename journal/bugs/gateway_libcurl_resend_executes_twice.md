# A request that libcurl resent executed twice

**Found by** the model-run `review_a` test of 2027-01-08, on commit 77280e1.

**How it showed.** With the first version of S80, a reused connection closed before the reply to one pyarrow delete or copy. The call executed again, and destroyed a later write.

**Cause.** libcurl resends such a request unchanged, with `attempt=1`. The gateway took every first try that found a commit for another call.

**Fix.** A first try with the receipt's `x-amz-date` is treated as a retry. A call that does collide gets an id with its own `x-amz-date`, so its
resend is recognized too.

**Cost.** If two forked processes make the same call within one second of their clock, and another write comes between them, the second call gets 503.

**Test.** `test_a_resent_first_try_executes_once`.
