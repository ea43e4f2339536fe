# A reused id with an unknown upload got `committed` for other content

**Found by** a model-run test of tables.

**How it showed.** An operation id had committed one upload. A request with that id named a second upload, with other bytes, which only another node had. It got 200.

**Cause.** An unknown upload has no content digest, and a missing digest matches every receipt. That is needed, since the usual retry names an upload that its commit has released.

**Fix.** The receipt has a digest of the id and of the manifest of each upload. An unknown upload must have the committed id, and a known one beside it the committed manifest.
Otherwise the answer is `unresolved` or 422. Putting the manifest id into the `upload_id` was rejected: a large part has none until all its blobs are hashed, and an open upload gets its id before its files.
The cost is 8 bytes for each upload in the receipt, and one more try for a client whose node has lost the upload of its retry. A receipt without the digests, as that of a direct publish or of an earlier version, matches no unknown upload.

**Test.** `tests/e2e/test_unknown_uploads.py`.
