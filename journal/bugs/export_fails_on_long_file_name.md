# One file name above 255 bytes failed every export of its namespace

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** A path may have 1,024 bytes, and an import from S3 accepts such a name. The export then always ended with
`ENAMETOOLONG`.

**Cause.** Only the names of parts were escaped.

**Fix.** Such a part goes to `.deed/escaped`, and each of its files gets a hash as its `location` in the index. Renaming only the
long file was rejected: a directory under the part's own name would look complete.

**Cost.** Version 0.3.0 cannot import such a part.

**Test.** `test_file_name_above_255_bytes_survives_a_round_trip` in `tests/e2e/test_export.py`.
