# A copy that got 404 took effect later

**Found by** the model-run `review_f` test of 2027-01-08, on commit 2a781f3. It was a regression of S80.

**How it showed.** The first try of a pyarrow copy was delayed, and libcurl's resend got NoSuchKey. Another client wrote the source and the
target. The delayed try then replaced the target.

**Cause.** A refusal may be that of a forked process's call, so `CommitUnlessIdIsUsed` continued with the next generation. It stopped only if a
first try found the refusal of a retry. So a first try also executed after its resend, and a retry after its resend or a later retry.

**Fix.** A try stops at each final refusal that can be of a try that has overtaken it: that of a recent retry, or, for a first try, one with its own
`x-amz-date`. A retry still passes the refusal of a first try: had its caller received that refusal, it would not have retried.

| Rejected option | Reason |
|---|---|
| Repeat the 404 | A forked process would get it for a source that exists. |
| Stop a retry only at a refusal with an equal or later `x-amz-date` | The client's clock may be corrected between two tries. |

**Cost.** After a retry was refused, identical requests with its id get 503 for 30 minutes, unless the object has the requested state. That includes
the calls of forked processes.

**Not covered.** Conditional writes of these SDKs have no id, so a delayed try of one is an operation of its own, as on S3.

**Test.** `test_a_delayed_try_does_not_execute_after_a_refusal`.
