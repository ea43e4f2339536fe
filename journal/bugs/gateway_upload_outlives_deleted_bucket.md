# The uploads of a deleted bucket entered its successor

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** A recreated bucket listed an upload of its permanently deleted predecessor, and completed it.

**Cause.** Uploads are in another namespace, which a deletion does not change.

**Fix.** The properties count how often a deletion has ended, by any interface. An upload id ends with that count, and is valid only while it is current. A write to an outdated upload aborts it, and so does an erasure.
The check precedes the transaction, so a completion that overlaps both the deletion and the next creation can still commit. The uploads of a bucket that 0.5.0 has already created again stay valid.

**Rejected without a build.** A drop in CreateBucket misses `set_properties` and renames. A drop in each deletion would create an upload namespace for every deleted table.

**Cost.** Each multipart request reads the properties of its bucket.

**Test.** `test_uploads_of_a_deleted_bucket_do_not_enter_its_successor` and `test_erasure_ends_the_uploads_of_a_deleted_bucket` in tests/e2e/test_gateway_buckets.py.
