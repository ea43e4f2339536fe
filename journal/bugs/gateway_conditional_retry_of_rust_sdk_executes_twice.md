# A conditional retry of the SDKs for C++ and Rust executed twice

**Found by** a model-run review of commit e178afc. Version 0.3.0 did not have the bug.

**How it showed.** A retried copy with `x-amz-copy-source-if-match` replaced a later acknowledged write, and a retried create brought a deleted object back.

**Cause.** `CommitObjectWrite` discarded the invocation id of a conditional write of these SDKs, so that two forked contenders could not share one
receipt. It read the write marker only after a refusal, and these retries were not refused.

**Fix.** Conditional writes follow S80 like the others. A try that is not executed never gets 200 if it has a condition on its target. It gets 412 or
404 if a read shows a failed condition and no identical write has committed.

| Rejected option | Reason |
|---|---|
| The commit marker and the retry marker for every conditional write | Each write would leave a marker in the leader's memory for 24 hours. Now only a reused id does. |
| The horizon as the guard of the shared id, as for unconditional writes | By the code, the marker namespace has its own horizon, which would send first tries to the slow path. The write involves that namespace anyway, so it has a condition on the reuse marker. |
| No marker of the content | A new call with equal content would get 412 from its own write, where 0.4.0 gave 503. |

**A wrong guess.** The condition on the reuse marker seemed to suffice. But the write's own condition fails before it, so a paused try got 412 while
its resend could still commit. `RefusedInvocationTest` showed that. A refusal now reads the marker again.

**Cost.** One more read for each such write. The median of 40 creates of 10 KiB rose from 139 to 170 ms, on one node with the emulator's `s3` model, at a load
average of about 45 on 32 cores. A refusal takes a second read, and no longer the aborts that served version 0.3.

**Test.** `test_a_conditional_call_executes_once`, the mutant `conditional_write_drops_colliding_id`, and the script of this name.
