# The digest for rclone outlived the content of its object

**Found by** the model-run test `test-zonal`, in the first fix of [rclone_checksum_sync_skips_changed_file.md](rclone_checksum_sync_skips_changed_file.md). No release had it.

**How it showed.** After a native clone had replaced the bytes of an object, rclone reported its download as corrupt.

**Cause.** The digest was stored as ordinary metadata, which a clone keeps.

**Fix.** It is stored like the other checksums, with the manifest id, and returned only for that content.

**Test.** `test_digest_for_rclone_applies_only_to_its_content` in tests/e2e/test_gateway_buckets.py.
