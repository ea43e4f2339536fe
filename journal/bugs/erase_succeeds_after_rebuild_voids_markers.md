# An erasure succeeded after a rebuild had voided its markers

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** The index was replaced while an erasure waited for its retention period. It then exited with 0, and had deleted nothing.

**Cause.** It took the absence of unfinished markers for completion.

**Fix.** It repeats the condemnation and the deletion until `rebuild_count` has not changed during them.

**Test.** `ErasureTest.CondemnsAgainAfterARebuildHasVoidedItsMarkers`.
