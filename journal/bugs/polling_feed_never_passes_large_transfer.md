# A polling subscriber never passed the rename of a large table

**Found by** the model-run tester `erasure_fixes`.

**Symptom.** With a timeout of 0, each feed call after the rename of 200,000 parts got 503. No release had this.

**Cause.** The [listing of a transfer's parts](transfer_of_small_table_expires_feed.md) must end within the call's deadline, and each call started it again.

**Fix.** If that listing has got a page and then reaches the deadline, the entry is omitted, so the call gets `expired` as in 0.5.0. By the code, the listing of a large deferred drop has the same weakness, which remains.

**Tests.** The script runs in CI.
