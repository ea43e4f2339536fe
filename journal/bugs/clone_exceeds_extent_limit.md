# A clone exceeded the limit of extents

**Found by** the model-run `test_clients` test of 2027-01-08, on commit 6958471.

**How it showed.** A clone that added 20,000 files to a part of 786,432 extents committed.

**Cause.** `DeriveContent` did not count them.

**Fix.** It does.

**Failed attempt.** The check was first in `BuildContent`. fsck calls that too, and would have reported such a stored part as
damaged.

**Test.** `ExtentLimitTest.DerivedPartCannotExceedIt`. The reproduction is `tests/reproductions/clone_exceeds_extent_limit.py`.
