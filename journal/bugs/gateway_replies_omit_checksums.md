# Replies of the gateway omitted checksums that S3 returns

**Found by** a model-run review of commit e178afc.

**Cause.** Checksums were verified and then discarded. A completion only repeated what its request stated.

**Fix.** A PUT stores each verified checksum as an attribute, with a prefix of the manifest id, because a native clone can keep the attributes and change
the content. Reads return it. A completion computes the object's checksum from those of the parts.

**Not built.** A multipart object stores none: its attributes come from the upload's record, which a retried completion can no longer read, and all tries must
build equal mutations. The default CRC64NVME of S3 would be one more pass over every body, without acceleration.

**Cost.** About 45 bytes of attributes for each object with a CRC32. The retry of such a PUT gets 400 if its first try committed on 0.4.0.

**Test.** `tests/e2e/test_gateway_checksums.py`.
