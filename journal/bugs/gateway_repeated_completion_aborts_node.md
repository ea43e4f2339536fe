# A repeated completion aborted each node that it reached

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** After a bucket and its markers were rolled back by a snapshot, a repeated completion ended the node with `std::out_of_range`.

**Cause.** The gateway took the marker's operation for the completion, and read its first bound name. The snapshot's receipt has none.

**Fix.** The gateway selects the bound name that equals the request's bucket and key. Without one, the completion gets 404 `NoSuchUpload`.

**Test.** `GatewayTest.AMarkerOfAnotherOperationProvesNoCompletion`.
