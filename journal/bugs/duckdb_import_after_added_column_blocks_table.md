# The import of a later export makes a DuckDB table unreadable

**Open. Found by** the model-run tester `appender_listing_fixes`. The script of this name is an expected failure.

**How it shows.** The source adds a column between two exports. The second import, with `--overwrite`, exits with 0. Scans of the target then fail, and `CHECKPOINT` stops there.

**Cause.** The import keeps the target's properties, so the new files have more columns than its definition. [The check of added columns](duckdb_restore_between_copies_mixes_columns.md) refuses them. Without it, scans hid that column and merges dropped its values, so the check stays.

**No fix was tried.** The import would have to replace the definition together with the parts.
