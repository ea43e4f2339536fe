# A reused id was answered `committed` for other content

**Found by** a model-run review of [the release of committed uploads](erase_keeps_chunks_after_unresolved_commit.md), which introduced it.

**How it showed.** Two uploads were sent with one id, and both calls were `unresolved`. The first committed. A minute later, the retry with the second got 200 instead of 422.

**Cause.** The node released each staged upload whose id had committed. A retry with an unknown upload has no content digest to compare.

**Fix.** The node releases an upload only if the receipt has both digests of one of its submissions.

**Cost.** An upload without blobs, or [one of several](upload_stays_staged_after_commit_on_other_node.md) whose call timed out before they were stored, stays staged until its retry, its deletion or the idle timeout, as in 0.3.0.
An `upload_id` that a node does not know still gives the id's outcome, as the manual says.

**Test.** `IdClaimTest.ACommitOfTheIdWithOtherContentDoesNotCommitAnUpload`, and `tests/reproductions/reused_id_releases_other_upload.py`.
