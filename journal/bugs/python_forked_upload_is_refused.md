# Forked workers that shared an `Upload` got `upload_lost`

**Found by** the model-run `test_clients` test of 2027-01-08, on commit 6958471.

**How it showed.** Only the first commit succeeded.

**Cause.** Each process had a copy of the staged id.

**Fix.** Only the original object in the process that staged it has the id. Children and copies send the files again.

**Test.** `test_children_and_copies_do_not_use_the_staged_upload` in `tests/python_client/test_client_recovery.py`. The
reproduction is `tests/reproductions/python_forked_upload_is_refused.py`.
