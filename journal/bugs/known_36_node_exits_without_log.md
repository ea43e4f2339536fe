# A node exited if the store failed during its start

**Found by** a model-run review of the manual, which stated the bound; the model-run `log` test reproduced it on 0.3.0.

**Symptom.** With 503 for the writes under `logs/`, `deed node` exited after 30 s.

**Cause.** It applied the default `timeout` of commands to the whole start.

**Fix.** Its start has no timeout unless `timeout` is set. That covers the reads of the pool as well as the opening of the log, and keeps the progress
of a slow start, which repeated openings would not. `deed cluster up` sets it, because a user waits for that command. `Node::Open` keeps `open_timeout`.

**Cost.** An endpoint that refuses connections looks like an outage. A node with such a wrong endpoint logs the cause every 3 s instead of exiting.
Wrong credentials and a missing bucket still end it at once.

**Test.** `tests/e2e/test_start_during_outage.py`.
