# An abandoned call with an invocation id replaced a later write

**Found by** a model-run fault test, once.

**How it showed.** All tries of a gateway call failed for its client. The call took effect after a later acknowledged write of the same key.

**Cause.** The abort of S92 skipped every operation with a given id, so a copy that was delayed on its way to the leader stayed executable. That run was not
reproduced; the tests show this path to the same result.

**Fix.** The gateway aborts these operations too, and the retry uses the next generation of the id.
[abandoned-tries.md](../abandoned-tries.md) shows why no complete fix exists.

**Test.** `AbandonedTryTest.ATryWithAnInvocationId*` and `TheRetryOfAnAbortedTry*`.
