# An abandoned open upload blocked the reads and publishes of wide parts

**Found by** the model-run tester `stress`.

**How it showed.** At a limit of 256 MiB, an idle upload of 2,000 files made every read of a part of 30,000 files time out, for up to an hour.

**Cause.** The upload kept its reservation for the manifest, and the resolve needed an empty class.

**Fix.** The resolve is now [admitted beside ordinary reservations](large_read_behind_slow_client_blocks_all_reads.md). While that class refuses requests, the node also releases the open uploads that were idle for 30 s, until the rest hold a quarter of the class.

**Cost.** In such a shortage, a client that pauses for 30 s can lose its upload: at 256 MiB, from about 14,000 files.

**Test.** `ApiServerTest.IdleOpenUploadLosesTheManifestMemoryThatAnotherNeeds`, and `tests/reproductions/abandoned_open_upload_blocks_wide_parts.py`.
