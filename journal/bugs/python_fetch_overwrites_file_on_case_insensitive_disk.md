# Python's `fetch` returned another file's bytes on a case-insensitive disk

**Found by** the model-run `test_clients` test of 2027-01-08, on commit 6958471.

**How it showed.** Two paths that differ in case became one file, without an error.

**Cause.** Files were opened with truncation.

**Fix.** They are created exclusively, so the call fails and leaves no directory.

**Test.** `test_fetch_replaces_no_file_that_it_has_written` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/python_fetch_overwrites_file_on_case_insensitive_disk.py`.
