# With `zonal-fallback`, one slow bucket made read-only nodes fail

**Found by** the model-run tester `test-zonal`, in the [intersecting quorums](known_8a_restored_process_with_fallback.md). No release has it.

**Symptom.** `deed ls` with a reader's permissions failed with `permission_denied` if the third bucket answered 50 ms late.

**Cause.** Two copies of such a segment decided nothing, so the reader had to settle the slot by a write to the standard bucket.

**Fix.** The writer stores every segment in the standard bucket too, and such a reader waits for that copy or for the third bucket. Waiting for the third bucket alone would help only while it is slow.

**Tests.** The script, and the two `RestoredFallbackWriterTest.ReaderWithoutWriteAccess*`.
