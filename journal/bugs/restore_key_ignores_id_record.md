# The abort of a restore's key answered `refused` in an unrelated namespace

**Found by** the model-run tester `lock_id_fixes`, as a gap of the [fix of reused ids](operation_id_reused_in_unrelated_namespace.md).

**How it showed.** The abort of a plain key in a namespace that was neither the source nor the target answered `refused`, but the restore bound its parts, before or afterwards.

**Cause.** A restore claimed its key only in its own namespaces, and stored no id record.

**Fix.** It first stores a record that all restores share, and that has no namespace of any operation. So an abort gets 400, and an operation 422. A restore whose key has another record gets 422.

**Cost.** One more PUT for each namespace in which a restore claims a plain key. A token that can only read the source can [again](restore_key_blocks_operation_in_readable_namespace.md) stop an operation there whose plain id it knows in advance,
as it can by a publish or an abort in its own namespace. The script of that bug now uses a derived id.

**Test.** `IdRecordTest.TheKeyOfARestoreIsReservedInThePool`.
