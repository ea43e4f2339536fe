# A write got 503 because of a call in another bucket

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** One invocation id and key were used in two buckets, over `receipt-retention` apart.

**Cause.** The table of retries omitted the bucket, and returned the other call's start time.

**Fix.** Its key has the bucket. The operation ids are unchanged.

**Test.** `RetryAgeTest.CallsOfTwoBucketsHaveTheirOwnStartTimes`.
