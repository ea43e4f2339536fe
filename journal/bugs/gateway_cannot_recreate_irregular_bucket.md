# A deleted bucket with an underscore could not be created again

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** CreateBucket got 400, and PutObject 404.

**Cause.** CreateBucket applied S3's naming rules to every name.

**Fix.** They apply only to a bucket that has no objects and has never had properties.

**Test.** `test_deleted_bucket_with_an_irregular_name_is_created_again` in tests/e2e/test_gateway_buckets.py.
