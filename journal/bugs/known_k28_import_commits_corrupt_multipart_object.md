# An import commits a corrupt read of a multipart object

**Found by** the model-run tester backups.

**How it showed.** The part had the flipped bit of one reply.

**Cause.** An object without an MD5 digest was accepted unchecked.

**Fix.** Each range of such an object is read twice, also with `--skip-md5`.

**Cost.** Twice the reads of multipart, SSE-KMS and SSE-C sources.

**Test.** `test_object_without_a_digest_is_read_twice`.
