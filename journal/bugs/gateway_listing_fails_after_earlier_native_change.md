# A long S3 listing failed after a native change that preceded it

**Found by** the model-run tester `import_fixes`.

**How it showed.** A native transaction committed 2 s before the first page of a listing, which then outlasted `gc-retention` beside writes of the gateway. The next page got 400. A repetition of the listing succeeds.

**Cause.** [An expired token continues](gateway_listing_mixes_instants.md) only if the last native change precedes its instant. `ListBucketPage` compared their times, which come from different clocks, with a margin of 4 s.

**Fix.** Each shard also stores the index of its last native change, which is compared with that shard's position in the token. The times still decide for a shard that has no position in the token, as one that a join has emptied, or that has stored no index.

**Rejected without a build.** A smaller margin, or a test that the time of the last native change is unchanged since the first page: either misses a change by a leader with a slower clock, so the pages could show half of a merge.

**Test.** `test_expired_continuation_token_continues_after_an_earlier_merge` in tests/e2e/test_listing.py.
