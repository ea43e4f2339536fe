# An id with the greatest timestamp executed again after a split

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** Its retry committed a second time, and replaced a later write.

**Cause.** `ReceiptTable::FindNewestTimeMs` took the newest id below the greatest timestamp, and skipped a whole block that ended
with such an id. The split then gave the id another home.

**Fix.** It returns the true maximum. Like any id from the future, such an id now prevents the split of its namespace.

**Test.** `ShardTest.IdWithTheGreatestTimestampIsNotExecutedAgainUnderLoad`. The reproduction is
`tests/reproductions/maximum_timestamp_id_executes_twice.py`.
