# On MinIO, a half-sent PUT delays a takeover by 30 s (open)

**Found by** the model-run `assumptions` test, on 0.3.0 with MinIO 2025-01-20.

**Symptom.** A leader loses its network in the middle of a segment's PUT. Its namespaces can be neither read nor written for 30 s.

**Cause.** MinIO locks the key of a conditional PUT before it reads the body, and holds the lock until it drops the idle connection.

**Attempts.** These are the durations of a second request for the key, each measured once.

| Half-sent request | Second request | Default | `MINIO_IDLE_TIMEOUT=5s` |
|---|---|---|---|
| Conditional PUT | GET, HEAD, DELETE, or PUT with or without a condition | 29.8 s | 4.8 s |
| Conditional PUT | LIST | 0.0 s | 0.0 s |
| Unconditional PUT, or UploadPart | Conditional PUT | 0.0 s | 0.0 s |

No successor can avoid the wait. It cannot tell a dead writer from a slow one, whose PUT may still succeed. Every reader of format 3 takes
that segment to be in effect unless the slot has a seal (S6), so a successor that skipped the slot after a LIST would disagree with them
about committed operations. All requests that could seal or read the slot wait for the lock.

The writer could avoid the lock in two ways, and neither is built. An unconditional PUT could replace a seal. A multipart upload with a conditional
completion takes three round trips for every commit instead of one, and a crash would leave bytes that no sweep or erasure lists.

**Workaround.** Set `MINIO_IDLE_TIMEOUT=5s` on the server.

**Test.** `tests/reproductions/minio_partial_upload_blocks_takeover.py` is expected to fail.
