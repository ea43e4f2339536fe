# A fetch deleted the files of a running fetch of the Python client 0.3.0

**Found by** the model-run test of the backup and gateway fixes, 2027-01-08.

**How it showed.** The older client fetched a part with a file named `lock`, and returned without some files after another fetch into the same parent directory.

**Cause.** A regression of the [removal of abandoned directories](known_39_fetch_limits.md). That client writes the part's files directly into its hidden directory, so the file
was taken for the free lock of a dead process.

**Fix.** The lock's name contains the directory's random name, which no part published before the fetch can know. The command and the Python client both changed.

**Cost.** None.

**Test.** `test_fetch_keeps_the_directory_of_an_older_client` in `tests/e2e/test_fetch_output.py`, and the script of this name.
