# A retry got another answer after its bucket was swapped or created again

**Found by** the model-run tester `connectors`.

**Symptom.** The retry of an acknowledged CreateMultipartUpload got 400, and that of a PUT got `NoSuchKey` after `NoSuchBucket`. A GET got `NoSuchKey` for a key of a bucket that was renamed back during the request.

**Cause.** An upload id contains the bucket's recreation count, so the retry had other mutations under the same operation id. The error code came from a later read of the bucket's properties.

**Fix.** Such a retry takes the upload id from the receipt of the earlier try. The error code of a write follows from its refusal, whose stored message says that the namespace is deleted. A GET repeats its
resolve until the recreation count is stable, as a listing does.

**Cost.** A GET of an absent key in a bucket that was ever created again takes twice the reads. A refused write takes one read less.

The receipt of a copy does not show that its source bucket was deleted, nor that of an upload's request that its bucket was. These needed [another fix](gateway_retry_changes_code_of_404.md).

**Test.** In tests/e2e/test_gateway_buckets.py: `test_retried_start_of_an_upload_keeps_its_id_after_a_deletion`, the two `test_refused_put_keeps_its_error_*` and `test_key_of_a_bucket_that_is_renamed_back_is_never_absent`.
