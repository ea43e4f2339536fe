# A restore took a part with a TTL for the one without

**Found by** the model-run tester test-history.

**How it showed.** A put had replaced a part by equal files with a TTL. The restore of the earlier state skipped that part and exited with 0, and the part then expired.

**Cause.** `CompareParts` ignored `ttl_ms`.

**Fix.** Another TTL is a difference, so the restore fails as it does for other files.

**Test.** `test_part_with_another_ttl_is_not_taken_for_the_restored_one`.
