# A backup from a pool's copy replaced the original's backup

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** A run from a copy of the pool's objects exited with 0, removed the original's later parts, and left a mix of both
pools.

**Cause.** The claim had only the pool id, which a copy keeps. Namespaces that the source lacked were never visited.

**Fix.** The claim also has the source's URL and endpoint, which must match; see
[backup_accepts_disk_copy_of_its_pool](backup_accepts_disk_copy_of_its_pool.md). `--adopt` accepts a pool that has moved. A run also fails if the
backup has parts in a namespace that the source does not list. Removing them was rejected: a damaged source would then destroy the
only copy.

**Cost.** A pool that has moved needs `--adopt` once. A claim of 0.3.0 has no location, so the first later run sets it.

**Test.** `test_copy_of_the_source_is_refused` in `tests/e2e/test_backup.py`.
