# CreateBucket answered 200 to a refusal

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** A deleted table that was still split by a delimiter stayed deleted.

**Cause.** The gateway ignored the outcome, which was `delimiter_in_use`.

**Fix.** After that refusal, the bucket keeps the delimiter. Any other refusal except `already_exists` gets 503.

**Test.** `test_create_bucket_ends_the_deletion_of_a_split_table` in tests/e2e/test_gateway_buckets.py.
