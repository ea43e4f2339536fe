# An import into a table without properties missed a new schema or an exchange

**Found by** a model-run review of the fixes of imports.

**How it showed.** The import exited with 0, and had bound parts under a schema that was set meanwhile, or in another table.

**Cause.** Each put required the version of the properties, and `RequireProperties` cannot require their absence.

**Fix.** Each put has the fence of a restore (S101) instead. It also covers absent properties, snapshots and restores. After a refusal, the import reads the table again, and fails if it is another one.

**Cost.** After a split, a join or a drop, the parts in flight are uploaded once more.

**Test.** `test_import_without_properties_notices_a_change`.
