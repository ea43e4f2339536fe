# A copy with new metadata lost the digest for rclone

**Found by** the model-run tester `connectors`.

**Symptom.** After `rclone move --metadata`, `rclone sync --checksum` skipped a changed file of equal size.

**Cause.** The directive `REPLACE` replaced all attributes, also the stored digest.

**Fix.** The leader keeps the digest of the source in each copy of the gateway (`kept_attribute_key`).

**Failed attempt.** The gateway read the digest from the source, which [changed the answer of a retry](rclone_copy_retry_fails_after_source_change.md).

**Tests.** `test_digest_for_rclone_applies_only_to_its_content` in tests/e2e/test_gateway_buckets.py.
