# A restore between two copies of a DuckDB table mixed their added columns

- **Found by:** a model-run reading of the code. It was reproduced with the first test below.
- **Symptom:** Two copies of one table had added different columns. After `deed restore --keep-existing --restart` of one into the other, scans accepted the restored parts without an error.
- **Cause:** [The identity check](duckdb_undo_of_drop_returns_nulls.md) trusts a part with the table's id, and copies share that id. The scan omits a stored column that the table lacks, and casts one of another type.
- **Fix:** Scans, updates and merges compare the added columns of each Parquet file with the definition, and refuse a part whose names or types differ. A transaction therefore no longer follows the merges after another one's `ALTER TABLE`, and still gets `deed_conflict`.
- **Cost:** One more read of the definition for the first update or delete of a table that the transaction has already observed.
- **What remains:** A part that precedes an added column gets the target's default for it (`duckdb_restore_between_copies_changes_default`). That value is only in the source's properties, which `--keep-existing` discards, and both identity parts have the same name. A fix needs a new identity for each `ALTER TABLE`, which changes the stored form of tables. It was not attempted.
- **Tests:** `test_parts_of_a_copy_with_other_added_columns_are_not_read_or_merged` failed without the fix. `test_parts_of_a_copy_with_the_first_added_columns_are_read`, `test_added_columns_of_each_type_are_read` and `test_update_conflicts_with_an_added_column_that_a_merge_has_stored` check that valid parts are not refused.
