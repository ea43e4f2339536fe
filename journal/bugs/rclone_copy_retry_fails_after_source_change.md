# The retry of rclone's copy got 400 after its source had changed

**Found by** the model-run tester `first_fixes`. No release had this.

**Symptom.** A CopyObject of rclone with new metadata committed. Once another client had replaced or deleted the source, its retry got 400 `InvalidRequest`.

**Cause.** Each try read the source, and put its present digest into the attributes of the clone. So the tries had different mutations under one operation id.

**Fix.** The leader takes that attribute from the source when it executes the clone. The operation names it in a field that is in no digest.

**Cost.** After such a copy, only rclone sees an `x-amz-meta-md5chksum` of the same value. At first, that [also held for the copies of other clients](gateway_hides_md5chksum_that_client_has_set.md).

**Test.** `test_retried_copy_of_rclone_keeps_its_answer_and_its_digest` in tests/e2e/test_gateway_buckets.py.
