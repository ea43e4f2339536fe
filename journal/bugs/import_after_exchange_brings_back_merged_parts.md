# A repeated import after an exchange brings back merged parts

**Found by** the model-run tester backups.

**How it showed.** The import exited with 0, and the table had the sources of a merge beside its output.

**Cause.** Any import marker of the name counted as a complete record, although it described the table that had left.

**Fix.** After a transfer, the record is complete only with a table marker that names the namespace's `base_index`. A backup omits outdated markers and all table markers, since its own indexes differ, and `deed recover` writes new table markers.

**Cost.** The first import into a renamed or exchanged table with parts needs `--first-import`. A backup reads the properties of each table that has markers.

**Test.** `test_markers_of_an_exchanged_table_prove_nothing` and `test_recovered_backup_trusts_only_the_markers_of_its_tables`.
