# An erasure left dropped manifests in a successor's checkpoint

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** A server took over a namespace during an erasure, and its checkpoint kept thousands of dropped manifests.

**Cause.** It had already rewritten its checkpoint for the request, and the snapshot of the adoption still had the retained parts.

**Fix.** An erasure always makes a second request once all logs have executed the first. The second covers whatever the first has written.

**Cost.** The leaders' phase takes twice as long, and copies the live parts of the segments that were written meanwhile. Resetting the number of the rewrite at each adoption was rejected, because it covers only checkpoints.

**Test.** `ErasureTest.ErasesTheRecordsThatEndAnUndo` shows the second request; the reproduction shows this case.
