# An upload that was damaged in transit was committed

**Found by** the model-run `assumptions` test, on 0.3.0.

**Symptom.** A proxy inverted one bit of a PUT body. On Ceph RGW 16.2 and SeaweedFS 4.18 the publish was `committed`, and
every read of the part was `corrupt`.

**Cause.** Writes are sent with `UNSIGNED-PAYLOAD` and relied on `x-amz-checksum-crc32c`, which both stores ignore. No check
tested that assumption.

**Fix.** `S3Store` sends `Content-MD5` with every write until the store has rejected a wrong CRC32C, and for good once it has
accepted one. `CheckChecksums` sends that wrong CRC32C in each check of S28, and then a wrong MD5. A store that accepts both is
refused. So a process that has not checked, or whose check got no answer, is on the safe side.

| Option | Verdict |
|---|---|
| Always send the MD5 | Rejected. It runs at 620 MB/s on one core here (`openssl speed`), and S3 and MinIO do not need it. |
| Compare the ETag of the reply | Rejected. The damaged object is stored by then, in a write-once key, and an encrypted object's ETag is no MD5. |
| Sign the payload's SHA-256 | Rejected. It did not stop [the empty object](seaweedfs_stores_empty_object.md). |

**Cost.** One more PUT in each check, or two on such a store, beside the others. There, each written MiB takes 1.7 ms more CPU;
bodies from 64 KiB are hashed on a worker. A store that verifies neither checksum can no longer hold a pool. Neither can Ceph or
SeaweedFS if OpenSSL lacks MD5.

**Tests.** `test_damaged_upload_is_retransmitted` and `test_store_without_checksums_is_refused` in
`tests/stores/test_store_behaviors.py`, on the emulator's `--ignore-amz-checksums` and `--ignore-content-md5`.
