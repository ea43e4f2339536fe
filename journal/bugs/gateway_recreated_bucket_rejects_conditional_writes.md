# A recreated bucket rejected conditional writes for good

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** After the deletion of `BUCKET/s3-writes` and `BUCKET/s3-uploads`, conditional writes and new uploads got 404.

**Cause.** Nothing created these namespaces again, and their refusals became `NoSuchKey`.

**Fix.** CreateBucket creates them again with the bucket. A write that one of them refuses does so too, and counts as aborted, so its retry is executed.

**Cost.** That write gets one 503.

**Test.** `test_bucket_works_after_the_deletion_of_its_other_namespaces` in tests/e2e/test_gateway_buckets.py.
