# A repeated restore rejected its own copy of a multipart object

**Found by** the model-run `backup` test of 2027-01-08, on commit 6958471.

**How it showed.** The repetition of an interrupted restore failed, because the target had a part "that the restored state lacks".

**Cause.** The copy of a concatenated part had new chunk boundaries, and so another manifest id.

**Fix.** `NodeService::StageCopy` cuts the copy at the extent boundaries of the original. Comparing the bytes was rejected, since a restore promises the former manifest id.

**Cost.** None.

**Test.** `test_copy_of_a_concatenated_part_keeps_its_manifest_id` in tests/e2e/test_restore_progress.py.
