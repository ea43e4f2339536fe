# CHECKPOINT of a TRANSIENT process never returned

- **Found by:** the model-run tester sql.
- **Symptom:** It waited for an expired merge lock.
- **Cause:** A transient leader removes no expired part.
- **Fix:** A merge removes a lock whose version it has seen for longer than the TTL.
- **Test:** `test_transient_checkpoint_removes_an_expired_pause` in `tests/engines/duckdb_extension/test_duckdb_limits.py`.
