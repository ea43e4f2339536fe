# A corrupt fence object stopped the collector

**Found by** the model-run tester `store_repair_fixes`, in the [fence object](unsafe_store_reopens_sealed_log.md). No release has it.

**Symptom.** After one bit of `fences/<log>` had flipped, every round failed, although `deed fsck` and `deed repair` found nothing.

**Cause.** Each sealer creates that object, and the read-back of an existing one failed with `corrupt`.

**Fix.** Only the object's existence matters, so a corrupt one counts as created.

**Tests.** The script, and `LogTest.CorruptFenceObjectAndEndRecordDoNotPreventASeal`.
