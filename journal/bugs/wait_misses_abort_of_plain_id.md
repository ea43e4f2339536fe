# A wait in the second namespace of an aborted operation stayed unresolved

**Found by** the model-run tester `lock_id_fixes`, in the [fix of reused ids](operation_id_reused_in_unrelated_namespace.md). No release had this.

**How it showed.** A plain id was aborted in `a`. Its transaction on `a` and `b` arrived later, and was refused. Each wait in `b` then got 504.

**Cause.** After it had found the id record of the abort, the operation logged no claims, so `b` did not know its home.

**Fix.** It logs its claims before it is aborted in its home.

**Test.** `IdRecordTest.AWaitInEachNamespaceOfAnAbortedOperationReportsItsRefusal`.
