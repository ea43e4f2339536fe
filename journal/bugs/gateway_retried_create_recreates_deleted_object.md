# **Open.** The retry of a create without an id creates a deleted object again

**Found by** a model-run test of the gateway.

**How it showed.** The reply to a PUT with `If-None-Match: *` was lost, another client deleted the object, and the retry created it again.

**Cause.** The retry equals a new create with the same bytes.

**No fix exists.** Take the requests: create x, which commits; a DELETE of another client; create x. If the first reply was lost between the gateway and its client, the third request is a retry, and must leave the key absent.
If that reply arrived, it is a new create, and must succeed, as when a lock with constant content is taken again. A retry is signed again and has no id, so both histories give every node the same bytes at the same times.
A node can only answer 503 in both. A client may retry arbitrarily late, so that answer could never end: no key could be created twice with one content. Ending it with the write marker would still leave the later retries,
and would make such a lock unavailable for an hour after each release. [abandoned-tries.md](../abandoned-tries.md#what-no-node-can-fix) has the same pairs for unconditional writes, the HTTP API and expired receipts.

**Test.** `tests/reproductions/gateway_retried_create_recreates_deleted_object.py`, which is expected to fail.
