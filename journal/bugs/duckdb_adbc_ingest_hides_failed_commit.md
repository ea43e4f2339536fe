# An ADBC ingest hid its failed commit

- **Found by:** the model-run tester sql.
- **Symptom:** It returned OK, and its rows were stored twice or not at all.
- **Cause:** DuckDB flushes the last rows in a destructor, and ignores the error. Within a transaction, the later COMMIT rolled back and reported success.
- **Fix:** In autocommit mode, the creation of an appender fails, which the ingest reports. DuckDB has no hook for that; see `appender_guard.h`. Within a transaction, COMMIT fails after a failed flush or statement.
- **Cost:** Appenders and ingests need BEGIN and COMMIT.
- **Test:** `test_adbc_ingest_succeeds_only_if_it_commits` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.
