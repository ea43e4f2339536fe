# A retried restore with `restart` and no key brings back merged parts

**Found by** the model-run tester backups.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** Only its key tells the retry of a request from a new restart.

**Fix.** The HTTP API answers 400 to `restart` without an `Idempotency-Key`. The command and the Python client always send one, and the library repeats no call.

**Test.** `test_restart_needs_a_key`.
