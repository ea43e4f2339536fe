# SHOW TABLES failed or hung beside a busy namespace without a table

- **Found by:** the model-run tester `final_clients`. It was a regression of [the proof of absence](duckdb_snapshot_misses_recreated_table.md), and in no release.
- **Symptom:** While another program wrote `main.logs`, the listing got `deed_conflict` after `TIMEOUT`. With `READ_ONLY`, it did not return.
- **Cause:** The proof followed that namespace's feed, took each part under `data/` for a table, and never reached the end of the feed.
- **Fix:** It reads no feed of that namespace. If the revision has changed, the deletion markers decide.
- **Test:** `test_tables_are_listed_beside_a_busy_namespace_without_a_table`.
