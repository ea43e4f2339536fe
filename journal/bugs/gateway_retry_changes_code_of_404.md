# A retry got another error code with the same 404

**Found** during the fix of [a bug of the model-run tester `connectors`](gateway_retry_changes_answer_after_bucket_change.md).

**How it showed.** An UploadPart and a CopyObject got `NoSuchBucket`. After CreateBucket, their retries got `NoSuchUpload` and `NoSuchKey`.

**Cause.** Their transactions do not use the deleted bucket, so the code came from a later read of its properties.

**Fix.** A write with a unique invocation id stores the result of that read, as the digest of an operation that changes nothing. Its id is derived from the invocation id, so a retry that reads the opposite gets a reuse error, and repeats the first result.
Reading the properties in the transaction was rejected, because every UploadPart would then use two namespaces.

**Cost.** One more commit for such a 404. If that commit stays unresolved, the try answers by its own read.

**Test.** `test_refused_copy_and_part_keep_their_errors` in tests/e2e/test_gateway_buckets.py.
