# UploadPartCopy ignored `bytes-per-second`

**Found by** the model-run test `leads`, on version 0.5.0.

**How it showed.** A key with 100 KB/s copied 100 MiB in 0.5 s.

**Cause.** Only the bodies of the request and the response were counted.

**Fix.** The copied range counts as transferred bytes, also in the metrics.

**Test.** `test_byte_limit_applies_only_to_transfers_of_content` in tests/e2e/test_credential_bounds.py.
