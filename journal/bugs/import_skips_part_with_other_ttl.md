# An import skipped a part whose TTL had changed

**Found by** the model-run tester backups.

**How it showed.** A part was published again with equal files and without its TTL. The import of the second export, with `--overwrite --verify`, skipped it, and the copy expired.

**Cause.** `PartImporter::FindDifference` compared only files and attributes.

**Fix.** For an export, another TTL is a difference. Another sequence is one with `--overwrite`. Without that option it fails no part, since a table that was filled otherwise has other sequences for equal parts.

**Test.** `test_import_replaces_a_part_whose_export_has_lost_its_ttl`.
