# `deed gc status` showed no retention in a pool that no server had opened

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** `deed gc run` deleted nothing, and the status had `retention: 0 s` and `blocker: none`.

**Cause.** Only servers store a retention period in `gc/state`. Deletion then used the default, but the status read the field as 0.

**Fix.** The status and its blocker use the default too.

**Cost.** None. A program with its own `collector.retention` still sees the default in the status of such a pool.

**Test.** `test_status_has_the_default_retention_if_no_server_has_opened_the_pool` in `tests/e2e/test_collector_status.py`.
