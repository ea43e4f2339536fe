# On a slow store, no cut was published

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** At four times the latency of S3, all publications failed, and a read-only listing never ended.

**Cause.** The one try of a publication had fixed leases, which running merges outlasted.

**Fix.** Its leases and its timeout grow with the node's median write latency.

**Test.** `StarvationTest.ReadOnlyNodeListsASplitTableOnASlowStore`. The reproduction is
`tests/reproductions/slow_store_prevents_published_cuts.py`.
