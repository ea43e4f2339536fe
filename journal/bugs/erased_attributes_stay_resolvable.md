# A leader still returned the manifest of an erased part

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** 20 s after an erasure, a resolve of the erased version returned its paths and attributes.

**Cause.** A leader caches removed manifests until its shard's next change, and an erasure emptied only the block cache.

**Fix.** Leaders empty that cache when `gc/state` shows a finished erasure. The cache from which listings of a revision take removed names keeps an entry
for only 5 s, because it is also on nodes that do not poll that state.

**Cost.** A long listing of an earlier revision reads its segments again every 5 s.

**Test.** `RetentionTest.ALeaderForgetsAnErasedManifest`. The cache of listings has no test.
