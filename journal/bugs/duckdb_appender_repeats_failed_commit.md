# Destroying an appender committed its failed flush again

- **Found by:** the model-run tester sql.
- **Symptom:** Its rows were stored twice.
- **Cause:** An appender keeps its rows after an error, and each flush was a commit.
- **Fix:** A flush in autocommit mode is refused, like the [creation of the appender](duckdb_adbc_ingest_hides_failed_commit.md). The script now falls back to BEGIN and COMMIT.
- **Test:** `test_appender_commits_nothing_after_its_transaction` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.
