# One unreadable object ended a whole import

**Found by** the model-run `reports` test, on 0.3.0.

**Symptom.** A source that answered 500 for one object ended each run 4,096 parts after it.

**Cause.** Every transient error counted as an outage.

**Fix.** An error of the source ends the run only if the source does not answer a listing either. Otherwise its part fails alone.
Looking for other parts that have succeeded meanwhile was rejected: there are none with `--concurrency 1`.

**Cost.** The run waits for such a part's four tries once 4,096 later parts are done.

**Test.** `test_unreadable_object_fails_alone` in `tests/e2e/test_import.py`.
