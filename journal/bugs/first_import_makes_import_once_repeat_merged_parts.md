# With `--first-import`, `--if-removed import-once` bound merged parts

**Found by** the model-run tester `first_fixes`. It was a regression of [the table markers](import_after_snapshot_brings_back_merged_parts.md).

**How it showed.** After a restore had outdated the table marker, an import with both options exited with 0 and duplicated rows.

**Cause.** `--first-import` retired all markers as those of another table, although they may be the table's own.

**Fix.** It retires none. Only `--restart` does, in an empty table.

**Cost.** A name that only the previous table of the namespace had needs `--if-removed import`.

**Test.** `test_first_import_keeps_the_markers_of_merged_parts`.
