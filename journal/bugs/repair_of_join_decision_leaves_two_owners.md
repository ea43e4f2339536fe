# After the repair of a join's lost decision, two shards own one name, and a later write is lost

**Found by** the model-run tester losses, on 0.5.0.

**Symptom.** The decision of a join was lost after the root had resolved it. A child kept its old map, and a write that it acknowledged was invisible to other nodes.

**Cause.** The child's next leader found no decision, and aborted its intent.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).
