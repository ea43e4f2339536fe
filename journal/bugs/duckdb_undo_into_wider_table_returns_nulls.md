# The undo of DROP TABLE into a table with further columns returned NULL

- **Found by:** the model-run tester test-duckdb.
- **Symptom:** Restored rows had NULL in a NOT NULL column, and the table's merges failed.
- **Cause:** `HasSameColumns` compared only as many columns as the old table had, as if ADD COLUMN had appended the others. Those of CREATE TABLE have no initial value.
- **Fix:** The definition stores the number of created columns, and the digest of all these must match.
- **Cost:** A table of 0.5.0 lacks that number, so its reads fail after another table was restored into it.
- **Test:** `test_parts_of_a_table_with_fewer_columns_are_not_read` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`.
