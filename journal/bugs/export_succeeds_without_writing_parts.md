# An export succeeded although its directory lacked the parts

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** After `rm -rf DIRECTORY/*`, which leaves `.deed`, an export exited with 0 and wrote 0 or 270 of 300 parts. It also
accepted the finished export of another pool, or of an earlier instant.

**Cause.** The command trusted the index of earlier runs, and took any finished index for its own result.

**Fix.** `LoadIndex` checks the size of every indexed file. A finished export counts only if its view is still open, as after a
kill, or if the namespace has exactly its versions. Versions match no other pool, so no pool id is stored; an id would not have
caught the earlier instant.

Writing the missing parts again was rejected: whoever clears the directory expects a new instant, and would get the old one.
Hashing all earlier files was rejected, since each repetition would read the whole export.

**Cost.** A repetition calls `stat` once for each exported file. A script that repeats a finished export after the namespace has
changed gets exit code 2.

**Test.** `test_earlier_export_is_no_success` in `tests/e2e/test_export.py`.
