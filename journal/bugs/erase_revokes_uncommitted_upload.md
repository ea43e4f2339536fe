# An erasure revoked an upload that had never committed

**Found by** the model-run test of the erasure and takeover fixes of 2027-01-08. It was a regression of commit cdcb1b8.

**How it showed.** A transaction with a staged upload reused the id of a committed operation, and got 422. After `deed gc erase`, the first commit of
the upload was refused with `upload_lost`.

**Cause.** The node kept the submission as unresolved, and the erasure took the receipt of the other operation for its commit. A submission that
was answered `below_horizon` was also taken for a commit.

**Fix.** A submission is recorded with its digests, and the erasure compares them with the receipt. A 422 ends the submissions with those digests.
A call whose only try is below the horizon removes its own submission, and leaves those of earlier calls.

**Rejected.** Removing every submission of the id after a 422 would hide an earlier one that has committed, so the erasure would keep its chunks.

**Limits.** [A later fix](erase_revokes_upload_of_unexecuted_try.md) keeps the uploads whose ids are below the horizon.
By the code, the HTTP server's lookup of unresolved operations compares no digest: it releases a staged upload whose transaction both reused
a committed id and was answered `unresolved`.

**Test.** `ErasureTest.KeepsAnUploadWhose*` and `RevokesAnUploadWhoseCommittedOperationIdIsReusedLater`.
