# An import forgot its sequence offset in a recovered backup

**Found by** the model-run tester `operator_commands`, in the fix of [repeated_import_raises_sequences](repeated_import_raises_sequences.md).

**How it showed.** The first parts of an export got an offset and were merged. After a backup and a recovery, the others got none, and so preceded that merge.

**Cause.** The offset was an attribute of the import markers, of which a backup copies only the names.

**Fix (S151).** The offset is in the name of one marker for each export.

**Cost.** A later export of the same table finds the offset only while the target has one of its imported parts.

**Test.** `test_import_keeps_its_offset_in_a_recovered_backup`.
