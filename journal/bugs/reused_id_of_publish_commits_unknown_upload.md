# The id of a direct publish got `committed` for an unknown upload

**Found by** a model-run test of [the first fix](reused_id_with_unknown_upload_is_committed.md).

**How it showed.** An id had committed `PUT NS/parts/NAME`. A transaction with that id and an unknown upload of other bytes got 200.

**Cause.** That receipt has no digests of upload ids, and their absence counted as a match.

**Fix.** The answer is then `unresolved`. The cost: the retry of a transaction that 0.5.0 has committed must stage its files again, or wait for the operation.

**Test.** `test_an_unknown_upload_does_not_match_a_publish`.
