# A DuckDB query read new rows with an old definition

- **Found by:** the model-run tester sql.
- **Symptom:** It saw the UPDATE of a transaction without its ALTER TABLE.
- **Cause:** The definition and the parts were read at different instants.
- **Fix:** The [snapshot](known_20_duckdb_join_sees_half_of_transaction.md) reads the definition again after the listing, and fails with `deed_conflict` if it has changed.
- **Test:** `test_rows_are_not_read_with_an_older_definition` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`.
