# `bytes-per-second` rejected CopyObject and ListParts

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** After a large upload, both got 503 for up to an hour.

**Cause.** Every PUT and GET with a key counted as a transfer.

**Fix.** Only GetObject, PutObject, UploadPart and UploadPartCopy wait for the rate of bytes.

**Test.** `test_byte_limit_applies_only_to_transfers_of_content` in tests/e2e/test_credential_bounds.py.
