# Read commands failed while the store refused writes

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** With SlowDown for every PUT, `deed ls`, `cat` and `fetch` waited 30 s and failed, although the store answered all
reads.

**Cause.** A read opens a node that may ask leaders, and such a node first checks the store with writes (S28). The command fell
back to a read-only node only after a permanent error.

**Fix.** It falls back after any error, and gives the first node 5 s or half of its timeout. Skipping the checks was rejected:
that node may seal a log, which is unsafe on an unchecked store.

**Cost.** During such an outage, a read takes 5 s longer and loads the whole namespace.

**Test.** `test_read_succeeds_while_the_store_refuses_writes` in `tests/e2e/test_cli_edge_cases.py`.
