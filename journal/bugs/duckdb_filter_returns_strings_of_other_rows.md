# IS DISTINCT FROM on a nested column returned the strings of other rows

- **Found by:** the model-run tester duckdb.
- **Symptom:** A row came back with another row's string, and an UPDATE stored it.
- **Cause:** The comparison returns an unsorted selection, and DuckDB's Parquet reader requires a sorted one.
- **Fix:** The Parquet reader gets no filters; see [the STRUCT bug](duckdb_filtered_scan_returns_null_for_structs.md).
- **Test:** `test_statements_keep_the_rows[distinct_from_struct]` in `tests/engines/duckdb_extension/test_duckdb_values.py`.
