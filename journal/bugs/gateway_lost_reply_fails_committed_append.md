**Open.**

# Delta Lake and Lance report a committed append as failed

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** After one lost reply, all retries of the commit file got 503.

**Cause.** These clients send no invocation id, so the gateway finds an identical write, and reports the retry as unresolved.

**No complete fix exists.** The retry equals the first request of a second writer with the same bytes. An answer of 200 would tell both that they have won, and 412 would report a committed write as a conflict.
So 503 is the only true answer without `x-amz-meta-deed-call-id`.

**Rejected without a build.** Trusting equal bytes under `_delta_log/` or `_versions/`, or by a setting, since that guesses the author.

**Test.** tests/reproductions/gateway_lost_reply_fails_committed_append.py, an expected failure.
