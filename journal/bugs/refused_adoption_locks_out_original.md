# A refused `--adopt` of an older copy made the backup refuse its original

**Found by** the model-run test of the backup and gateway fixes, 2027-01-08.

**How it showed.** After the refusal, each run from the original failed until it passed `--adopt`.

**Cause.** The run stored its source's address in the claim before it checked the marker.

**Fix.** It checks the marker first. The claim is replaced only at the version that had this marker, so the check cannot be stale. A refused copy also no longer
ends a running backup of the original.

**Cost.** None.

**Test.** `test_copy_of_the_source_is_refused` in `tests/e2e/test_backup.py`, and the script of this name.
