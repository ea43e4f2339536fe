# An import accepted a damaged index

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** One flipped bit in a read of the index made `import --verify` create a part with a name that never existed.

**Cause.** The index had no checksum, and was read without its MD5 digest.

**Fix.** Each line ends with a checksum, which is checked before its part is imported. It also covers damage on a disk. An index
of 0.3.0 has none, and is compared with its ETag; that fails the run, but only after its parts are committed.

**Cost.** An index cannot be edited without computing its checksums again.

**Test.** `test_import_rejects_a_damaged_export` in `tests/e2e/test_export.py`.
