# A small publish waited for its timeout although the store rejected every PUT

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** With 400 `InvalidArgument` for every PUT, each small publish got the reason `timeout` after all of its 20 s. A large one got `store_error` at once.

**Cause.** The log repeats a segment after a permanent error, and did not tell its waiters.

**Fix.** From the seventh rejection of a segment on, after about 6 s, each rejection ends the waits for outcomes that began before that try. They get `unresolved` with `store_error`, and the log
keeps repeating the segment. The first tries are not reported, so a publish still outlasts a short 403, and a forwarded one a takeover from a leader whose writes alone are rejected.
Only `RequiredProof` asks for that error, because other callers of `WaitUntilEffective` ignore its status. A transaction across leaders needs no more: its claim fails like a publish, and if the fault begins later, it ends
with the same error after about 5 s. Letting its participants ask for the error too changed no test, and was not kept.
A zonal log reports the rejections of its standard copy, and those of its buckets once too few remain for any quorum.

**Cost.** A publish no longer outlasts a rejection of over about 6 s, whatever its timeout.

**Test.** `StoreLimitTest.LastingRejectionOfAllWritesEndsAPublishBeforeItsTimeout`, the test after it for two leaders, and the next two for the faults that a publish must outlast. `RejectedZonalWriteTest` covers zonal logs.
