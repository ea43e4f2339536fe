# An abandoned try replaced a later acknowledged write

**Found by** a model-run review of commit e178afc.

**How it showed.** A client timed out at a paused gateway, retried at another, and wrote newer content. The first gateway resumed and executed the old try.
The HTTP API did the same for a mutation without `Idempotency-Key`.

**Cause.** Only a request that waited in the admission queue was dropped when its client had left.

**Fix.** S92; [abandoned-tries.md](../abandoned-tries.md) has the options and the remaining case.

**Test.** `tests/e2e/test_abandoned_writes.py`, `AbandonedTryTest`, the mutant `commit_ignores_departure`, and the script of this name.

## TLS

The first fix looked only for a FIN or a reset. An independent test sent `close_notify` and kept the socket open, as asyncio does, and all
62 such writes were executed. The check now also peeks at the TLS input.
