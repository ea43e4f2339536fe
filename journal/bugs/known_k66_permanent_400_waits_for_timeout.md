# A small publish waited for its timeout although the store rejected every PUT

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** With 400 `InvalidArgument` for every PUT, each small publish got the reason `timeout` after all of its 20 s. A large one got `store_error` at once.

**Cause.** The log repeats a segment after a permanent error, and did not tell its waiters.

**Fix.** From the seventh rejection of a segment on, after about 6 s, each rejection ends the waits for outcomes that began before that try. They get `unresolved` with `store_error`, and the log
keeps repeating the segment. The first tries are not reported, so a publish still outlasts a short 403, and a forwarded one a takeover from a leader whose writes alone are rejected.
Only `RequiredProof` asks for that error, because other callers of `WaitUntilEffective` ignore its status.

**Cost.** A publish no longer outlasts a rejection of over about 6 s, whatever its timeout.

**Limit.** The first phase of a transaction across shards, and a zonal log without its quorum, still wait for the timeout.

**Test.** `StoreLimitTest.LastingRejectionOfAllWritesEndsAPublishBeforeItsTimeout`, and the two tests after it for the faults that a publish must outlast.
