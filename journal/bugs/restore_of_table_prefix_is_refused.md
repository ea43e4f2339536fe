# The restore of `table/` was refused in a namespace that is no DuckDB table

**Found by** the model-run tester `copy_duckdb_fixes`, in the fix of [duckdb_reads_table_during_restores_by_prefix](duckdb_reads_table_during_restores_by_prefix.md).

**How it showed.** The undo of the drop of `table/` failed, because it had the empty object `table/_SUCCESS`, and an object under `data/` had been removed since.

**Cause.** The restore took each part of size 0 under `table/` for an identity part.

**Fix.** It resolves those parts, and counts only the ones without files, as an import does.

**Test.** `test_empty_object_is_no_identity_part`.
