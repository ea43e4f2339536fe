# The import of an export without properties put its parts under a newer schema

**Found by** the model-run tester test-restores.

**How it showed.** The import exited with 0, although the restore of the same state was refused.

**Cause.** The import compared attributes only if the export had properties.

**Fix.** An export without properties has no attributes. So an export of 0.4 needs `--overwrite` for a table with attributes.

**Test.** `test_export_without_properties_has_no_attributes`.
