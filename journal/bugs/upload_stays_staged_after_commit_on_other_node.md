# An upload stayed staged after another node had committed its operation

**Found by** the model-run test of the fixes of 2027-01-09, on commit 5e0ac63. [The comparison of digests](reused_id_releases_other_upload.md) introduced it.

**How it showed.** A transaction timed out before its blobs were stored, and committed on another node. The first node kept the upload and its blobs.

**Cause.** The submission had no content digest, so no receipt matched it.

**Fix.** The lookup computes the digest from the stored upload. If such a transaction has several uploads, they still stay until their deletion or the idle hour, as in 0.3.0.

**Test.** `IdClaimTest.AnotherNodeCommitsAnUploadWhoseBlobsWereLate`, and `tests/reproductions/upload_stays_staged_after_commit_on_other_node.py`.
