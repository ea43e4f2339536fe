# Failing reads of one table delayed the TTLs of others

**Found by** the model-run tester `leads`, on version 0.5.0.

**How it showed.** While the reads of one table's runs failed, a lease in another table of that leader ended 10 s late.

**Cause.** Each pass waited for all shards.

**Fix.** Each shard has a task of its own. The limit of 64 now counts only the shards that are reading.

**Test.** `StoredTtlTest.FailingReadsOfOneTableDelayNoOther`.
