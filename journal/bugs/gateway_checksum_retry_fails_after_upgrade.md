# The retry of a PUT with a checksum got 400 after the upgrade

**Found by** the model-run test `repair`, on version 0.5.0.

**How it showed.** The first try had committed on 0.4.0.

**Cause.** 0.5.0 stores the checksum as an attribute, so the mutations had another digest than the receipt.

**Fix.** After `operation_id_reused`, the gateway repeats the operation without the checksums. The receipt then answers it if the content and the metadata are equal.
The retry of a multipart call of 0.2 still gets 400.

**Test.** `test_retry_with_a_checksum_finds_the_receipt_without_one` in tests/e2e/test_gateway_buckets.py.
