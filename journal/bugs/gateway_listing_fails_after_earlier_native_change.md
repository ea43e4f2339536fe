**Open.**

# A long S3 listing fails after a native change that preceded it

**Found by** the model-run tester `import_fixes`.

**How it showed.** A native transaction committed 2 s before the first page of a listing, which then outlasted `gc-retention` beside writes of the gateway. The next page got 400. A repetition of the listing succeeds.

**Cause.** [An expired token continues](gateway_listing_mixes_instants.md) only if the last native change precedes its instant. `ListBucketPage` compares their times, which come from different clocks, with a margin of 4 s.

**Possible fix.** Each shard could store the index of its last native change, for a comparison with the positions in the token. That changes the format, must cover splits and joins, and is not built.

**Rejected without a build.** A smaller margin, or a test that the time of the last native change is unchanged since the first page: either misses a change by a leader with a slower clock, so the pages could show half of a merge.

**Test.** `tests/reproductions/gateway_listing_fails_after_earlier_native_change.py`, an expected failure.
