# After a repair, a backup kept an outdated part in all later runs

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** A repair rolled back a table of the backup, but not its record of versions. Later runs copied nothing, and exited
with 0.

**Cause.** A part counted as copied if its name existed and the record had the source's version. Nothing tied the record to the
copy.

**Fix.** Each entry also hashes the id of the operation that bound the copy, which a listing returns. The manifest id was
rejected: it misses a change of only the attributes, and a concatenated part has another one. An entry of 0.3.0 counts only if the
manifest ids are equal.

**Cost.** The first run copies the concatenated parts of a backup of 0.3.0 again.

**Test.** `test_part_that_differs_from_the_record_is_copied_again` in `tests/e2e/test_backup.py`.
