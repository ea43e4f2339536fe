# CREATE OR REPLACE from the same table undid other commits

- **Found by:** the model-run tester sql.
- **Symptom:** Acknowledged inserts, updates and deletes were lost.
- **Cause:** The drop was unconditional, although the transaction had read the rows.
- **Fix:** Such a drop removes each part that it has read with `if_version`, and requires that no other data part exists. It first pauses the merges, and follows those that have finished.
- **Cost:** The statement fails beside constant inserts, and for a table with over 20,000 parts.
- **Test:** `test_drop_after_a_read_conflicts_with_other_changes` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`.
