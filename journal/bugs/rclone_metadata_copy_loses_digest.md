# A copy with new metadata lost the digest for rclone

**Found by** the model-run tester `connectors`.

**Symptom.** After `rclone move --metadata`, `rclone sync --checksum` skipped a changed file of equal size.

**Cause.** The directive `REPLACE` replaced all attributes, also the stored digest.

**Fix.** For rclone's copies, the gateway resolves the source and keeps its digest, which costs one more read. Doing so for every client was rejected: a retry with an invocation id would have other mutations once the source has changed. So a replacement of the metadata by another client still ends the digest, like any write of that client.

**Tests.** `test_digest_for_rclone_applies_only_to_its_content` in tests/e2e/test_gateway_buckets.py.
