# Hidden columns captured names in DuckDB queries

- **Found by:** the model-run tester reports.
- **Symptom:** A DELETE with a subquery on `file_index` removed all rows.
- **Cause:** The row id had the virtual columns `file_index` and `file_row_number`, which the binder prefers to outer columns.
- **Fix:** They are `__deed_part_index` and `__deed_row_index`.
- **Test:** `test_statements_keep_the_rows[names_of_hidden_columns]` in `tests/engines/duckdb_extension/test_duckdb_values.py`.
