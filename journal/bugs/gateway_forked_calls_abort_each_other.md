# Concurrent forked calls aborted each other

**Found by** a model-run stress test of the gateway.

**Symptom.** Twelve workers repeated an earlier PUT with its invocation id, in the same second. All their tries got 503, and none was executed.

**Cause.** They share one operation, which first claims its id in the marker namespace (S48). A try took the claim of another for a receipt, and its abort
refused that try. If the two namespaces had different leaders, this could repeat in all eight generations.

**Fix.** A try waits for the outcome of the other one before it aborts it.

**Cost.** If a gateway stops between its claim and its commit, a resend of that try waits for a quarter of the timeout, about 6 s.

**Test.** `CollidingCallsTest.ConcurrentCallsDoNotAbortEachOther`.
