# DROP TABLE IF EXISTS did nothing in a forked process

- **Found by:** the model-run tester sql.
- **Symptom:** It reported success.
- **Cause:** Every `invalid_argument` counted as an absent table.
- **Fix:** The extension checks the name itself, and only `not_found` means absence.
- **Test:** `test_drop_table_fails_in_a_forked_process` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.
