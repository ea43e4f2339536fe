# A request to a deleted bucket got `NoSuchKey` or `InvalidPart`

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** PutObject and CopyObject got `NoSuchKey`, and a completion got `InvalidPart`.

**Cause.** The refusal `not_found` does not say what is absent.

**Fix.** After `NoSuchKey`, `NoSuchUpload` or `InvalidPart`, the server checks the bucket and the source of a copy, and answers `NoSuchBucket` for a deleted one.

**Cost.** One read of the properties for each such error, except for a HEAD.

**Test.** `test_each_request_to_an_absent_bucket_gets_no_such_bucket` in tests/e2e/test_gateway_buckets.py.
