# A token that could only read a namespace blocked an operation in it

**Found by** the model-run test of the id and restore fixes of 2027-01-08, on commit 8cb347e, which introduced it.

**How it showed.** A token with `read` on `source` restored it to its own namespace. Its `Idempotency-Key` was the id of a publish in `source` that had not arrived yet.
The publish then got 422. A key with a future timestamp also kept the source from splitting.

**Cause.** `ClaimCallId` logged the [claim of the key](restored_part_operation_is_refused.md) in the source too, whatever the token may write.

**Fix.** A restore claims its key in the source only if the caller may write there.

**Cost.** The key of a reader's restore is unknown in the source, like [any id of an operation that does not mutate it](operation_id_reused_in_unrelated_namespace.md).

**Test.** `IdClaimTest.AReaderOfTheSourceClaimsItsKeyOnlyInTheTarget`, and `tests/reproductions/restore_key_blocks_operation_in_readable_namespace.py`.
