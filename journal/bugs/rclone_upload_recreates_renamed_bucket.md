# A late upload of rclone created a renamed table again

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** The upload succeeded under the old name, and the opposite rename was refused.

**Cause.** rclone sends CreateBucket before each upload, which ended every deletion.

**Fix.** The deletion of a rename is marked, and CreateBucket gets 409 for it. A rename by 0.5.0 has no such mark, and counts as a deletion.

**Cost.** An S3 client cannot reuse the name of a renamed table until `set_properties` or `delete_namespace`.

**Test.** `test_create_bucket_does_not_take_the_name_of_a_renamed_table` in tests/e2e/test_gateway_buckets.py.
