# A wait missed the abort of a plain id

**Found by** the model-run tester `lock_id_fixes`.

**Symptom.** A wait did not report that abort.

**Cause.** A regression of [the id records](operation_id_reused_in_unrelated_namespace.md#a-failed-attempt-id-records).

**Fix.** They are reverted.

**Tests.** The script of this name.
