# A transaction of many INSERT statements failed at its COMMIT

- **Found by:** the model-run tester duckdb.
- **Symptom:** `deed_too_large` after 200 inserts of under 1 MiB.
- **Cause:** A commit carries its small files, up to 128 MiB.
- **Fix:** A transaction joins the small uncommitted parts of a table once they have 4 MiB.
- **Cost:** Those rows are encoded twice.
- **Test:** `test_transaction_commits_many_small_inserts` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.
