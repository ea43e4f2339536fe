# `deed import --verify` replaced an intact part without `--overwrite`

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** After one byte of the source was damaged, `--verify` stored the damaged file and exited with 0. It also compared a
new part only after its commit.

**Cause.** The importer assumed that a difference from an unchanged listing shows a wrong copy. It can as well show a wrong
source.

**Fix.** Every difference needs `--overwrite`. `--verify` reads a new part twice and compares the digests before the commit, so a
wrong copy is never bound. The old test expected the replacement, and was rewritten.

**Cost.** `--verify` hashes a new part once more.

**Test.** `test_verify_neither_commits_nor_replaces_after_a_damaged_read` and
`test_change_with_the_same_size_and_modification_time_needs_overwrite` in `tests/e2e/test_import.py`.
