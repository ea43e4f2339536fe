# Two wide open uploads waited for each other's manifest memory

**Found by** the model-run tester `ttl_memory_fixes`.

**How it showed.** At a limit of 256 MiB, two open uploads of 15,000 files with paths of 400 bytes each fit alone. Together, both got 503 for every further PUT, for as long as their clients retried.

**Cause.** An upload keeps the reservation for its manifest while it waits to grow it. Since [a timeout fails only the request](store_outage_discards_open_upload.md), nothing freed either reservation, and neither upload was idle.

**Fix.** Each second, the node takes the open uploads that have been unable to grow their manifests for a second, also across retries. It keeps the largest, and further ones while they hold half of the class together.
It aborts the others, which ends their waits and frees their memory at once. The largest always stays, so clients that start again cannot displace each other forever.

**Rejected without a build.** Failing an upload at the timeout of that wait: a short `timeout_ms` would lose an upload that only waits for a read, or for the release of an idle upload.

**Cost.** The client of an aborted upload gets 503 and then 404, and must send its files again. That can also happen if other requests keep two such uploads from growing for a second.

**Test.** `test_smaller_upload_is_released_in_a_deadlock_on_manifest_memory` in `tests/e2e/test_open_uploads.py`, and `tests/reproductions/concurrent_wide_uploads_deadlock.py`.
