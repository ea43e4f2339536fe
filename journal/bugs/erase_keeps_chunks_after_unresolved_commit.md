# An erasure left the chunks that a staged upload still held

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** A transaction with an upload was answered `unresolved`, and committed. Its part was removed, and `deed gc erase` exited
with 0 while the whole file was still stored.

**Cause.** The upload stayed staged for an hour, and its holds were references that no erasure request looked at. So were those of a library
`Upload` that outlived its commit, and of a pack that a running operation shared with a finished one.

**Fix.** The node remembers which operations have used each upload with blobs. On a request, it looks up the outcomes of those from before
the erasure, and revokes the holds of each upload that has committed. Its log reports the request only after all lookups have succeeded, and
once it holds no pack from before the erasure. Apart from erasures, the HTTP server looks up the unresolved operations of its staged uploads
once a minute, and releases the committed ones.

**Rejected.** Revoking every submitted upload would refuse commits that are merely in flight. Waiting for the owner would block an erasure for an
hour, or for ever in a program that keeps its `Upload`.

**Cost.** After an erasure, a second commit of an `Upload` that had committed before it gets `upload_lost`. An upload that no operation has used is
like any other equal file, and keeps its blobs.

**Test.** `ErasureTest.RevokesAnUpload*` and `KeepsAnUploadWhoseOperationHasNotCommitted`;
`UploadRegistryTest.ReleasesAnUploadOnceItsUnresolvedOperationHasCommitted`.
