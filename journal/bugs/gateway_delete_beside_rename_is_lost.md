# A DELETE beside the rename of its bucket got 204, and the object remained

**Found by** the model-run test `test-zonal`, after the fix of [gateway_lists_renamed_bucket_as_empty.md](gateway_lists_renamed_bucket_as_empty.md). In 0.5.0, every DELETE after the rename got 204 too.

**How it showed.** The objects of the DELETEs that were in progress at a rename were in the renamed bucket.

**Cause.** The gateway read the properties, and then committed a removal with `ignore_missing`, which the leader accepted in a deleted namespace.

**Fix.** The leader refuses the gateway's removals in a deleted namespace. The flag is in no digest, so earlier receipts still answer their retries. The gateway no longer reads the properties.
A repeated id of an SDK whose ids may collide still gets 204 if the object is absent, without an execution (S80).

**Failed attempts.** Both read the properties before the commit. The first also failed the request with that read, so the first try of `test_a_late_retry_of_an_unresolved_try_spares_a_later_write` was never sent.

**Test.** `test_delete_beside_a_rename_is_executed_or_refused` in tests/e2e/test_gateway_buckets.py.
