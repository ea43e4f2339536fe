# A failed COMMIT committed its changes of TEMP tables

- **Found by:** the model-run tester duckdb.
- **Symptom:** Rows that moved from a TEMP table to the pool were in neither after `deed_conflict`.
- **Cause:** DuckDB commits its databases in the reverse order of their first use.
- **Fix:** The first lookup in a pool puts the pool after the temporary database in that order.
- **Test:** `test_conflict_keeps_the_temporary_tables` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.
