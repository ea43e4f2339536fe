# A DELETE that had got 404 was executed on its retry

**Found by** the model-run test `test-zonal`, in the first fix of [gateway_lists_renamed_bucket_as_empty.md](gateway_lists_renamed_bucket_as_empty.md). No release had it.

**How it showed.** The retry removed the object of a bucket that had been created again meanwhile.

**Cause.** The gateway answered 404 without a receipt of that refusal.

**Fix.** The leader refuses it; see [gateway_delete_beside_rename_is_lost.md](gateway_delete_beside_rename_is_lost.md).

**Test.** `test_refused_delete_spares_the_successor_of_its_bucket` in tests/e2e/test_gateway_buckets.py.
