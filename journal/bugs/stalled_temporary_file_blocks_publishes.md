# A stalled `TMPDIR` blocked all publishes above 256 KiB

**Found by** the model-run tester `clients`.

**How it showed.** While ten open uploads spilled to a stalled disk, an unrelated publish with a timeout of 5 s got no response in 60 s.

**Cause.** The steps of open uploads ran on the compute threads, which also decode and hash larger bodies, and no wait for them had a deadline.

**Fix.** These steps have 16 threads of their own. A request fails with `unavailable` once a step of its upload has stalled for its timeout, or at least for a second. The upload stays open, so the PUT can be repeated.

**Cost.** 16 stalled uploads also fail the PUTs of open uploads that do not spill.

**Test.** `test_stalled_temporary_files_block_no_publish` in `tests/e2e/test_open_uploads.py`, and `tests/reproductions/stalled_temporary_file_blocks_publishes.py`.
