# Abandoned wide uploads blocked all publishes of a node for an hour

**Found by** the model-run tester `client_interfaces`.

**How it showed.** A client finished three open uploads with 10 MB of paths each, on a node with a `memory-limit` of 256 MiB, and exited. Every publish or staging request above 288 KiB then got 503, for all tokens.

**Cause.** The manifest of an open upload may exceed the limit of staged uploads when it is finished. Only the registration of a new upload displaced idle ones, and a request needs the memory for its body before that.

**Fix.** While the staged uploads exceed their limit, the node releases the finished open uploads of [the token with the most bytes](excess_of_other_token_releases_small_upload.md), once they have been idle for 30 s.

**Cost.** A client that finishes such an upload must commit it within 30 s if the node is above its limit.

**Test.** `ApiServerTest.IdleFinishedUploadAboveTheLimitIsReleasedWithoutAnotherUpload`.
