# **Open.** The retry of a create without an id creates a deleted object again

**Found by** a model-run test of the gateway.

**How it showed.** The reply to a PUT with `If-None-Match: *` was lost, another client deleted the object, and the retry created it again.

**Cause.** The retry equals a new create with the same bytes.

**Fix.** None exists. Refusing the create while its write marker is recent would make a correct lock with constant content unavailable for an hour after each release. [abandoned-tries.md](../abandoned-tries.md#what-no-node-can-fix) shows the two histories, also for unconditional writes, the HTTP API and expired receipts.

**Test.** `tests/reproductions/gateway_retried_create_recreates_deleted_object.py`, which is expected to fail.
