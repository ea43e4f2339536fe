# An import restored the older of two exports

**Found by** the model-run `reports` test, on 0.3.0.

**Symptom.** Two exports with different share counts were copied to one prefix. The import gave the older one's parts, and exited
with 0.

**Cause.** The share count came from the last listed index, and an index did not name its export.

**Fix.** The import takes the share count from `export.json`. That file and each line of an index have an `export_id`, a digest of
the settings with the view. An id only in the last line would be read after the commits.

**Cost.** About 60 bytes for each line, with its checksum.

**Test.** `test_import_uses_only_the_indexes_of_the_newest_export` in `tests/e2e/test_export.py`.
