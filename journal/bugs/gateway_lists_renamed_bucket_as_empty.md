# A renamed bucket was listed as empty

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** `rclone sync` deleted all files of its mirror, and exited with 0.

**Cause.** Only HeadBucket and CreateBucket read whether the namespace is deleted.

**Fix.** An empty page is followed by a read of the properties. A deletion gives `NoSuchBucket`. If the namespace may have been deleted and created again around the listing, the listing is repeated.
DeleteBucket and the multipart requests check the bucket too. For the deletion of objects, see [gateway_delete_beside_rename_is_lost.md](gateway_delete_beside_rename_is_lost.md).

**Cost.** One read of the properties for each empty page, and two more reads for an empty page of a recreated bucket.

**Test.** `test_each_request_to_an_absent_bucket_gets_no_such_bucket` in tests/e2e/test_gateway_buckets.py.
