# `rclone sync --checksum` skipped a changed file

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** A file of unchanged size kept its old content in the bucket.

**Cause.** An ETag is no MD5 digest, and rclone stores its own digest only with a multipart upload. Without one, it compares only the sizes.

**Fix.** The gateway stores the verified `Content-MD5` of rclone's PUT, and returns it as `x-amz-meta-md5chksum`. Other clients get no metadata that they have not sent. So their objects, and those from before the upgrade, still have no digest for rclone.

**Test.** `test_rclone_checksum_sync_copies_a_changed_file_of_equal_size` in tests/engines/test_clients.py.
