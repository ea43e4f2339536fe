# Python's `fetch` replaced the working directory

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** After `fetch(part, ".")`, the program was in a deleted directory.

**Cause.** It renames a complete directory over the output.

**Fix.** It rejects the working directory, as `deed fetch` does.

**Test.** `test_fetch_rejects_the_working_directory` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/python_fetch_replaces_working_directory.py`.
