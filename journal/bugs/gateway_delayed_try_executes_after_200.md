# The delayed first try of an acknowledged pyarrow call replaced a later write

**Found by** the second client test, a model-run test, on commit 88ec309.

**How it showed.** A forked job repeated a copy, and a proxy delayed its first try. The retry got 200. Another client wrote the key, and the
first try then replaced that write.

**Cause.** The retry found the receipt of the earlier job, and was acknowledged because the object had the requested state. That left no receipt.
So the first try looked like a new call, and executed under the key with its signing time.

**Fix.** Such a retry binds a write marker before it is acknowledged. A first try whose id other calls have used reads that marker, and stops
if it is recent. Its transaction requires the marker to be unchanged, so a gateway that pauses after the read executes nothing either.

| Rejected option | Reason |
|---|---|
| The retry aborts the operation of its first try | It does not know that try's signing time, and there are 3,600 candidates. |
| Every repeated call takes the next generation of one key | Each call would walk the receipts of all earlier ones. |
| 503 for each retry that finds a commit | An ordinary lost reply would fail the call. |

**Cost.** An acknowledged retry of these SDKs takes one more write. For 30 minutes after it, identical calls of forked processes get 503 if
the object has changed. A repeated call of a forked process involves the marker namespace too.

**Test.** `test_a_first_try_does_not_execute_after_its_retry_was_acknowledged`.
