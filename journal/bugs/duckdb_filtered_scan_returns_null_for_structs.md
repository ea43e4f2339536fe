# A filtered DuckDB scan returned NULL for STRUCT values

- **Found by:** the model-run tester duckdb.
- **Symptom:** A filter that rejected a whole vector made later STRUCT values NULL, and an UPDATE stored them.
- **Cause:** The Parquet reader of DuckDB 1.4.3 takes a struct's validity from the rows that it has skipped.
- **Fix:** The reader gets no filters. They select parts by their bounds, and `ScanOutput` evaluates them on whole chunks. Only comparisons that reject NULL exclude a part, since `IS DISTINCT FROM` within `OR` skipped rows too.
- **Cost:** A scan skips no row groups within a part, and returns no dictionary vectors. On 10 million cached rows, with 4 threads of a busy machine, a lookup by id took 121 ms instead of 14, a top-5 query 361 instead of 81, a GROUP BY of 10 strings 160 instead of 39, and a LIKE scan 336 instead of 297.
- **Test:** `test_statements_keep_the_rows[filter_beside_struct]` in `tests/engines/duckdb_extension/test_duckdb_values.py`. `test_duckdb_differential.py` compares generated statements with DuckDB's own tables. Those have defects too (pushed `OR` filters, parallel GROUP BY, updates to an equal value), so the reference runs with one thread and without pushed filters.
