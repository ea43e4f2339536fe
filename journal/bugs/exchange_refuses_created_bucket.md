# An exchange refused a created bucket

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** The bucket was listed, but "never written".

**Cause.** CreateBucket stored only a receipt.

**Fix.** For an empty bucket, it puts and removes one name in one transaction, which gives the namespace a position.

**Rejected without a build.** Empty properties would make the bucket refuse a rename into it, and the properties of a restore.

**Test.** `test_created_bucket_is_a_source_and_a_target_of_transfers` in tests/e2e/test_gateway_buckets.py.
