# An erasure kept replaced properties in a former shard

**Found by** the model-run tester `core_history`.

**Symptom.** After a join and a permanent deletion, `deed gc erase --end-views` exited with 0. A checkpoint still had the attributes of the properties, for the lease of a view that `deed view ls` no longer showed.

**Cause.** `HasRetainedContent` compared a view's copy with the shard's own properties. A shard outside the current generation keeps a summary from the move, so the copy looked current.

**Fix.** A shard without attributes of its own counts every copy as replaced. So such a view delays an erasure even if the properties have not changed.

**Tests.** `ViewLimitsTest.ErasureEndsAViewOfTheSchemaInAFormerShard`.
