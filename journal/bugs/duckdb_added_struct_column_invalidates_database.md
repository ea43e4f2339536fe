# A filter on an added column invalidated the DuckDB instance

- **Found by:** the model-run tester duckdb.
- **Symptom:** An internal error, after which every statement failed.
- **Cause:** DuckDB evaluates a pushed filter on the constant of a missing column, and supports neither a NULL struct nor `IS DISTINCT FROM` there.
- **Fix:** The Parquet reader gets no filters; see [the STRUCT bug](duckdb_filtered_scan_returns_null_for_structs.md).
- **Test:** `test_statements_keep_the_rows[filter_on_added_column]` in `tests/engines/duckdb_extension/test_duckdb_values.py`.
