# A committed DuckDB table could not be read or dropped

- **Found by:** the model-run tester duckdb.
- **Symptom:** After CREATE TABLE with an empty field name, SHOW TABLES failed for the whole pool.
- **Cause:** The stored text of the type did not parse, and one definition failed the reads of all.
- **Fix:** A type whose text does not parse back to it is refused. An existing table with such a type can be listed and dropped.
- **Test:** `test_type_without_exact_text_is_refused` in `tests/engines/duckdb_extension/test_duckdb_values.py`. `test_table_with_invalid_definition_can_be_listed_and_dropped`.
