# A committed multipart call got 400 when it was retried after the upgrade

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** The retries of UploadPart, CompleteMultipartUpload and AbortMultipartUpload got `InvalidRequest` if a
gateway of 0.2 had committed the first try.

**Cause.** The retry found the receipt, but 0.3 builds other mutations for these calls, so the digests differed.

**Fix.** After a mismatch, the gateway repeats the call with the mutations of 0.2, which the receipt answers. Returning the
receipt's outcome without a comparison was rejected: it would acknowledge another request that reuses the id.

**Cost.** A request that really reuses an id is submitted twice before it gets its 400. If the try at 0.2 was refused with `upload_lost`,
the retry executes once with the old mutations, whose parts this release still reads.

**Test.** `test_retries_of_multipart_calls_get_their_first_answers` in tests/upgrade.

**Since 0.5.0.** Format 4 fences the older gateways, so the code for their retries was deleted, with its tests and its script.
The fence does not cover a first try that committed before the upgrade, so a direct upgrade from 0.2 has the bug again. The changelog has the upgrade step, and the script is back as an expected failure.
