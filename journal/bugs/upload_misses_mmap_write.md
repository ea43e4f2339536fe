# A file that was written through a memory map was published torn

**Found by** the model-run `test_clients` test of 2027-01-08, on commit 6958471.

**How it showed.** Python and `deed publish` committed a state that the file never had.

**Cause.** They compared only modification times, which a write to a dirty page does not change.

**Fix.** Both compute checksums before the upload, and compare those of the bytes that they send.

**Cost.** Local files are read twice.

**Rejected.** Syncing each file first protects its pages, but waits for the disk and does nothing on tmpfs.

**Test.** `test_write_that_keeps_the_modification_time_fails_the_upload` in `tests/python_client/test_client_recovery.py`.
`tests/e2e/test_changing_input.py` has the case of the command. The reproduction is
`tests/reproductions/upload_misses_mmap_write.py`.
