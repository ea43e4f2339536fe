# GROUP BY returned one group twice

- **Found by:** the model-run tester duckdb.
- **Symptom:** With several threads and a part of one row, groups were repeated.
- **Cause:** After a chunk with constant hashes, DuckDB 1.4.3 sends the groups of the next chunk to one partition.
- **Fix:** `ScanOutput` flattens all vectors, and joins a chunk of one row with the next. DuckDB's defect remains for single rows that its own operators produce, as with its own tables.
- **Cost:** Scans return no dictionary vectors.
- **Test:** `test_parts_of_one_row_give_each_group_once` in `tests/engines/duckdb_extension/test_duckdb_values.py`.
