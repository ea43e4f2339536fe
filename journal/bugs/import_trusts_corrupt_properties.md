# An import commits a corrupt read of the exported properties

**Found by** the model-run tester backups.

**How it showed.** One flipped bit in `export.json` gave the table another schema.

**Cause.** No checksum covered that file, and it was read once.

**Fix.** It has a checksum. From a store it is also read twice, which covers the exports of earlier versions.

**Test.** `test_import_rejects_altered_properties` and `test_object_without_a_digest_is_read_twice`.
