# An erasure left dropped manifests in a live segment

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** `deed gc erase` succeeded beside publishes, and one segment kept the paths and attributes of all dropped parts.

**Cause.** Ending the undo logs the retained manifests again. That record followed the request, so the request did not cover its segment, which a new part kept.

**Fix.** An erasure always makes a second request once all logs have executed the first. The second covers whatever the first has written.

**Cost.** The leaders' phase takes twice as long, and copies the live parts of the segments that were written meanwhile.

**Test.** `ErasureTest.ErasesTheRecordsThatEndAnUndo`.
