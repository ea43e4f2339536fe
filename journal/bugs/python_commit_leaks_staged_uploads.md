# One broken connection blocked a Python commit for an hour

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** Every later try got `overloaded`, since the uploads of the first stayed staged.

**Cause.** Nothing was released after a broken connection, because the transaction might still arrive.

**Fix.** A try that fails before its transaction releases its uploads. Those of a sent transaction are released once the outcome
is final, or if the next try cannot stage on that node. Releases to a failed node run on a thread.

**Rejected.** Reusing the ids in the next try would refuse the operation for good if the node had restarted.

**Remains.** An upload whose reply was lost has no known id, and stays for its idle hour.

**Test.** `test_failed_try_leaves_no_known_upload_staged` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/python_commit_leaks_staged_uploads.py`.
