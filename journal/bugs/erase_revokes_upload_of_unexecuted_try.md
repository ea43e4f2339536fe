# `deed gc erase --keep-uploads` revoked an upload that had never committed

**Found by** the model-run tester `leads`.

**How it showed.** The commit of an upload was `unresolved`, and its id fell below the horizon. After an erasure, the first executed commit of that upload was refused with `upload_lost`.

**Cause.** The erasure took an operation below the horizon for a committed one. This was the limit of [an earlier fix](erase_revokes_uncommitted_upload.md).

**Fix.** Only a receipt proves a commit. Any other upload stays staged, so the erasure reports its chunks, and fails without `--keep-uploads`.

**Rejected.** Forgetting only the tries that were never sent would still revoke an upload whose request was lost.

**Cost.** If such an operation did commit, an erasure fails until the upload's owner releases it, or keeps its chunks with `--keep-uploads`.

**Test.** `ErasureTest.KeepsAnUploadWhoseUnresolvedOperationHasFallenBelowTheHorizon`.
