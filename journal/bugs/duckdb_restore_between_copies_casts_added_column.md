# A restore between two copies of a DuckDB table casts an added column

**Open. Found by** the model-run tester `appender_listing_fixes`. The script of this name is an expected failure.

**How it shows.** Both copies have added a column of one name, with different types. After a restore with `--keep-existing --restart`, `00:00:00.7` is read as `00:00:01` in a `TIMESTAMP_S` column.

**Cause.** [The attempted fix](duckdb_restore_between_copies_mixes_columns.md) compares Parquet types, which are equal for the timestamps, and for all types that are stored as text.
