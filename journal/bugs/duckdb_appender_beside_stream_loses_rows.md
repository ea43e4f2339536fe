# An appender beside an unread result lost its rows

- **Found by:** a model-run reading of the code. It was reproduced with the script of this name.
- **Symptom:** In autocommit mode, a C++ program with an open streaming result appended a row and destroyed the appender. It got no error, and the table was empty.
- **Cause:** [The guard](duckdb_adbc_ingest_hides_failed_commit.md) throws when a default is copied after the end of the lookup's transaction. The result kept that transaction open, so only the flush was refused, and the destructor hides its error.
- **Fix:** A lookup in autocommit mode while the connection has an executor returns a separate entry, whose default throws when a copy of it is copied. Only an appender does that. Statements are bound before their executor exists, so they get the plain entry.
- **Cost:** Each lookup of a table in autocommit mode throws and catches one exception, since DuckDB has no other test for an executor. That was not measured.
- **Test:** `test_appender_beside_an_unread_result_needs_a_transaction`.
