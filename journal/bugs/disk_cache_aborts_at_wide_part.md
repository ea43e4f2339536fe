# A node with a disk cache aborted at a small part of 16 or more files

**Found by** the model-run history check, before the release.

**How it showed.** The publish of such a part ended the process with `invariant violated: files.ParseFromString(content.files())`.

**Cause.** The disk cache parsed the file list itself. The [compact form](../catalog-volume.md#uploads-for-a-part-of-200-files) of that list was written at the same time.

**Fix.** It calls `DecodeFiles`, as all other code does.

**Test.** `test_inline_part_with_many_files_is_cached` in `tests/e2e/test_disk_cache.py`.
