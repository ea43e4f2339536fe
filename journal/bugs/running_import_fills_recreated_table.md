# A running import filled a table that had been deleted and created again

**Found by** the model-run tester `operator_commands`.

**How it showed.** The import bound its remaining parts in the new table, under another schema, and exited with 0. A drop of all parts had the same effect.

**Cause.** After its fence had refused a put, the import took a new fence unless the table was deleted at that instant, or had another origin.

**Fix (S104).** It fails if the drop history has a drop of all names since the previous fence. A deletion is such a drop.

**Cost.** As for a restore, 256 drops of prefixes in one shard count as such a drop, unless one of them has refused a put. A repetition continues the import.

**Test.** `test_running_import_notices_that_its_table_is_emptied`.
