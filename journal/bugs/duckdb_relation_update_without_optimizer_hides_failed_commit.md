# Without the optimizer, the update of a relation was not refused beside an unread result

- **Found by:** the model-run work on [duckdb_relation_update_after_fetchone_hides_failed_commit](duckdb_relation_update_after_fetchone_hides_failed_commit.md).
- **Symptom:** After `PRAGMA disable_optimizer` and `fetchone`, 80 increments succeeded, and the counter was 54. `disabled_optimizers = 'extension'` had the same effect.
- **Cause:** Only an optimizer rule recorded the end of a statement's planning, so the binding of the relation counted as a part of it.
- **Fix:** The planning has ended once the connection has an executor. DuckDB's accessor throws before that, so each `UPDATE` and `DELETE` in autocommit mode costs one caught exception.
- **Rejected:** `Binder::parameters` is null for a relation, but DuckDB passes the binder only for an update, and not for a delete. `OnTaskStart` also runs while `read_csv` is bound.
- **Test:** `test_update_of_a_relation_needs_a_transaction`, with each of the settings.
