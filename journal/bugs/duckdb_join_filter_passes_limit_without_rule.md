# With the extension's optimizer rules disabled, a join filtered the rows below a LIMIT

- **Found by:** a model-run review of all that depends on those rules. It has no script.
- **Symptom:** After `SET disabled_optimizers = 'extension'`, the query of [duckdb_join_filter_passes_limit](duckdb_join_filter_passes_limit.md) had 100 rows instead of 10 again.
- **Cause:** That setting disables the rule of that fix, but not DuckDB's filters of joins.
- **Fix:** With that setting, a scan ignores all filters of joins. It then reads parts that a join could have excluded.
- **Test:** `test_join_filters_no_rows_below_a_limit`.
