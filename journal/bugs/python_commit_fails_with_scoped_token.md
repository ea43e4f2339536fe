# Python could not commit files with a scoped token

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** Every `commit` with files got `permission_denied` for namespace "_".

**Cause.** Uploads were staged under that placeholder, and the node checks the namespace of the path.

**Fix.** `commit` stages under its home namespace, and `stage` takes a `namespace`.

**Test.** `test_scoped_token_stages_commits_and_releases` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/python_commit_fails_with_scoped_token.py`.
