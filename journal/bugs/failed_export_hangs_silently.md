# After its first failure, an export slept for minutes

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** With 4,000 queued parts and `--concurrency 2`, the error had not appeared after 120 s. Imports and backups share that
code.

**Cause.** A cancelled job failed with a transient code, so each was repeated with 140 ms of delays.

**Fix.** The code of a cancellation is not transient.

**Cost.** None.

**Test.** `test_first_failure_ends_the_queued_jobs_at_once` in `tests/e2e/test_export.py`.
