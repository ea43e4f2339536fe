# The undo of DROP TABLE beside a new table returned NULL

- **Found by:** the model-run tester sql.
- **Symptom:** Restored rows had NULL in renamed and added columns.
- **Cause:** They were read with the definition of the new table.
- **Fix:** Each data part states its table's id, and an identity part states a digest of the columns until the first ALTER TABLE. Reads and merges refuse the parts of another table unless the digests match.
- **Cost:** Tables of 0.5.0 have no digest, so they cannot be restored into a table of 0.6. See also [duckdb_legacy_restore_is_unreadable](duckdb_legacy_restore_is_unreadable.md).
- **Test:** `test_parts_of_a_table_with_other_columns_are_not_read_or_merged` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`.
