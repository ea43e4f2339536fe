# A COMMIT took one more TIMEOUT for each updated table

- **Found by:** the model-run tester duckdb.
- **Symptom:** 18 s with a TIMEOUT of 3 s.
- **Cause:** It removed the merge pauses one by one, and waited for their renewals.
- **Fix:** The removal is asynchronous, and waits for no renewal of a pause.
- **Test:** `test_commit_takes_one_timeout_with_many_paused_tables` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.
