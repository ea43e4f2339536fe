# A repeated import after a snapshot or a restore into its table brought back merged parts

**Found by** the model-run tester `test-restores`.

**How it showed.** A table that was once imported was emptied, and filled by a snapshot of another imported table. After a merge, the repetition of that other import duplicated rows.

**Cause.** The markers counted as complete unless the table's base index had changed, which only a transfer does.

**Fix.** They now count only beside a table marker, which every import writes before its first part. Its name has a digest of the base index, the former names, and each shard's latest copy in the restore history (S175).
Imports have a state digest of their own there, so they do not outdate their marker.

**Rejected.** Trusting the markers of 0.5.0, which have no table marker: that release kept no restore history, so nothing shows that no snapshot has followed them.

**Cost.** One more commit for the first import of a table. After an upgrade, and after any restore, the next import of an absent name needs `--first-import`.

**Test.** `test_markers_from_before_a_copy_prove_nothing` and `test_record_outlasts_the_import_of_an_export`. The simulator's `--backup` and `model/import.pml` now replace an imported table.
