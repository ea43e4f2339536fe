# A repeated import overloaded a slow link

**Cause.** Every job that ended quickly enlarged the window for small parts, also one that had skipped its part. So the remaining parts started at once, and their commits timed out.

**Fix.** A job enters the window only when it is about to transfer its part, and only that time adapts the window. Skipped parts no longer wait for it. Imports, exports and backups do the same.

**Tests.** `repeated_import_overloads_slow_link`, and the backup and import cases of `tests/e2e/test_slow_link.py`. Each passed in its one run after the fix.
