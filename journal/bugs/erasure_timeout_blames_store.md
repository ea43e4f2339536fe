# At its timeout, an erasure blamed a healthy store

**Found by** the model-run tester `core_history`.

**How it showed.** `deed gc erase --max-duration 3` beside an idle server failed with "check that the endpoint is correct and reachable", instead of naming that server.

**Cause.** The deadline ends whichever request is in flight, and all phases but one returned the error of that request.

**Fix.** After any timeout, the erasure reads `gc/state` again. If the store answers, the error names the log that has not executed the request or joined the round, and adds the store's repeated errors.

**Cost.** The error follows the timeout by up to 5 s, and may need one read of each head.

**Test.** `ErasureTest.TimeoutNamesTheServerThatHasNotJoinedARound`.
