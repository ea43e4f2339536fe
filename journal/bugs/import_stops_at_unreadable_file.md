# One unreadable file ended a whole import

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** A file without read permission ended each run with `unavailable` after about 300 of 3,000 parts.

**Cause.** `MakeFileError` gave most errors a transient code, which the import took for an outage.

**Fix.** Missing permissions are `permission_denied`, and overlong paths `invalid_argument`. Other errors of the source, such as
`EIO`, are treated as in `import_stops_at_unreadable_object.md`.

**Cost.** None.

**Test.** `test_path_that_cannot_be_opened_fails_alone` in `tests/e2e/test_import.py`.
