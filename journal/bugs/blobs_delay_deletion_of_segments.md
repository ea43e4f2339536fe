# The blobs of a large pool delayed the deletion of segments and packs

**Found by** the counters of the fleet's run on 900 million blobs. Each of its three rounds merged 5.6 million entries, and ended within the blobs.

**How it showed.** The fleet created 12,000 segments and packs a second, with 2.8 GB, and deleted none. By calculation, they would have waited for up to 80 minutes, in which 13 TB accumulate.

**Cause.** One cursor passed over all keys, and blobs sort first. Only eight new blobs a second fill every slice, since their keys are random and each one opens a run of 131,072 entries.
The earlier measurement on 90 million blobs had too few new blobs for that.

**Fix.** The blobs and the other objects each have a cursor and a slice. [index-slices.md](../index-slices.md#two-slices) has the options and the figures.

**Tests.** `IndexTest.FindsRemovedSegmentsAtOnceDuringAPassOverBlobs` and `IndexTest.MergesPendingRunsOfFormat3WithBlobsAndOtherObjects`.
