# An import from S3 over 50 Mbit/s committed nothing

**Found by** the model-run `reports` test of 2027-01-08, on commit 6958471.

**How it showed.** With 60 parts of 8 MB, the command exited with 1 after 120 s and 753 MB of downloads.

**Cause.** Each read of the source had a deadline of 30 s, which progress did not extend. Up to 1 GiB of them shared the link.

**Fix.** The source's reads and listings, and the uploads of an import, use [the timeout that counts from the last progress](backup_never_progresses_on_slow_link.md), with its cost.

**Test.** `test_import_finishes_with_a_slow_source` in `tests/e2e/test_slow_link.py`. The reproduction is
`tests/reproductions/import_never_progresses_on_slow_source_link.py`.
