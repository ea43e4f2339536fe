# The gateway hid a digest header that a client has set

**Found by** the model-run tester `erasure_fixes`, in the fix of [rclone_copy_retry_fails_after_source_change.md](rclone_copy_retry_fails_after_source_change.md). Version 0.5.0 returns the header.

**Symptom.** A client copies an object that rclone has uploaded, and sets its true digest as `x-amz-meta-md5chksum`. Its HEAD of the copy lacks that header.

**Cause.** The leader kept the stored digest in the copies of all clients, and a read takes an equal header for one that rclone has sent back.

**Fix.** Only a copy of rclone keeps the stored digest when it replaces the metadata.

**Cost.** After such a copy by another client, `rclone --checksum` has no digest for the object unless that client has set the header.

**Test.** `test_copy_of_an_rclone_object_has_the_digest_header_that_its_client_has_set` in tests/e2e/test_gateway_buckets.py.
