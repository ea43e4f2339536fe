# A renamed bucket was listed as empty

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** `rclone sync` deleted all files of its mirror, and exited with 0.

**Cause.** Only HeadBucket and CreateBucket read whether the namespace is deleted.

**Fix.** An empty page is followed by a read of the properties. A deletion gives `NoSuchBucket`. If the namespace may have been deleted and created again around the listing, the listing is repeated.
DeleteBucket, the deletion of objects and the multipart requests check the bucket too. A deletion of objects continues if that read fails, and one with an id that may collide is never refused; neither has an effect in a deleted bucket.
That read is not atomic with the deletion; see [gateway_delete_beside_rename_is_lost.md](gateway_delete_beside_rename_is_lost.md).

**Failed attempt.** A check that fails the deletion of objects with its read was built first. The first try then failed before it was sent, which `test_a_late_retry_of_an_unresolved_try_spares_a_later_write` showed.

**Cost.** One read of the properties for each empty page and each deletion of objects, and two more reads for an empty page of a recreated bucket.

**Test.** `test_each_request_to_an_absent_bucket_gets_no_such_bucket` in tests/e2e/test_gateway_buckets.py.
