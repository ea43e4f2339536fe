# After a split, a live part no longer proved its operation

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** After its receipt had expired, a publish from before the split was `below_horizon`. A later transaction was
`committed` with 3 of its 20 parts.

**Cause.** Only the shards of the id's generation searched their own parts, and the first answer won.

**Fix.** After any answer without a receipt, the caller asks all shards of the current generation for the live parts, and merges
them. A shard with the intent of a move, or of that operation, resolves it first. In a namespace that has been split, an id below
a revoked horizon of format 1 or 2 now counts as below the horizon, because one shard cannot show that it was never executed.

**Cost.** One further request to each shard for such an answer.

**Test.** `LivePartTest.RetriesWaitsAndAbortsFindThePartsOfAllShards`. The simulator checks that an operation that is reported
below the horizon has no live part. The reproduction is `tests/reproductions/live_part_proves_nothing_after_split.py`.
