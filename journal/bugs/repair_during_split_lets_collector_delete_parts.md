# After a repair during a split, dropped parts come back and the collector deletes live data

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** After a repair between the decision and the resolution of a split, dropped parts came back, and the collector deleted the bytes of a snapshot.

**Cause.** The salvage made the stored parts resident, and the pending intent still passed their runs on. Each part was in two shards, with one reference.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).
