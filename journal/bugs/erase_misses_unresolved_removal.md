# An erasure missed a removal that was decided, but not yet applied

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** The home of a transaction across namespaces died before the resolution reached the table. `deed gc erase` copied the
removed part into a new pack, and exited with 0.

**Cause.** A log reported a request without looking at its intents.

The script had stopped failing before this fix, because S47 acknowledges a transaction only after its resolutions. That did not remove the cause.
A reader sees the removal from the decision on (S42), so a caller with `unresolved` can see the part gone and start an erasure. With a
delayed resolver, the erasure still succeeded and left the bytes. A drop had a second cause: its view got the epoch of its resolution, so the
erasure took it for a later drop and kept its undo.

**Fix.** An intent stores the `min_epoch` of its log. No log reports a request while it has an intent from before the erasure's epoch, so the second
request follows all their resolutions. The view of a drop gets the epoch of its intent.

**Rejected.** Waiting until a log has no intent at all would never end beside merges in a split table.

**Cost.** An erasure waits for the home of each earlier transaction.

**Test.** `ErasureTest.WaitsForTheResolutionOfADecidedRemoval` and `EndsTheUndoOfADropThatIsResolvedDuringIt`.
