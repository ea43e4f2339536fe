# A token that can only read a namespace blocks an operation in it (open)

**Found by** the model-run test of the id and restore fixes of 2027-01-08, on commit 8cb347e, which introduced it.

**How it shows.** A token with `read` on `source` restores it to its own namespace. Its `Idempotency-Key` is the id of a publish in `source` that has not arrived yet.
The publish then gets 422, and its wait 400. The caller must know the id in advance. The test also saw that a key whose timestamp is 50 minutes or a year ahead keeps the source from
splitting under load, which needs no knowledge of an id.

**Cause.** `ClaimCallId` logs the [claim of the key](restored_part_operation_is_refused.md) in the source too, whatever the token may write.

**State.** No fix was tried yet.

**Test.** `tests/reproductions/restore_key_blocks_operation_in_readable_namespace.py`, which is expected to fail.
