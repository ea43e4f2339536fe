# A backup from a copy of the store's disk replaced the original's backup

**Found by** the model-run `review_d` test, on the first fix of `backup_accepts_copy_of_its_pool`.

**Symptom.** A run from a second store, which served a copy of the first one's disk, exited with 0 and removed the original's later
part from the backup.

**Cause.** The claim accepted another endpoint if the object `pool` had the same modification time, which such a copy keeps.

**Fix.** Only the address identifies the source: its URL and its endpoint. A local cluster has a new port after each start, so with
`--dir` the canonical directory may match instead of the endpoint. A token that each run stores in the source was rejected: a copy
made after the latest run has it too.

**Cost.** A run through another endpoint of the same store needs `--adopt`. A copy that is served at the original's address
needed [that token after all](backup_follows_older_copy_at_same_address.md).

**Test.** `test_copy_of_the_source_is_refused` and `test_cluster_directory_identifies_the_source` in `tests/e2e/test_backup.py`.
