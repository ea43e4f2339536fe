# In a split bucket, a late retry got 503 although its object was current

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** Every retry of a committed PUT got `below_horizon` once its receipt had expired.

**Cause.** The home of a derived id is the root shard, and the object was in a child.

**Fix.** That of [live_part_proves_nothing_after_split](live_part_proves_nothing_after_split.md).

**Test.** `LivePartTest.RetriesWaitsAndAbortsFindThePartsOfAllShards` includes a derived id. The reproduction is
`tests/reproductions/gateway_late_retry_in_split_bucket.py`.
