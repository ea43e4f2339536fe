# After the repair of a split's lost resolution, `deed ls` cannot list the table

**Found by** the model-run tester losses, on 0.5.0.

**Symptom.** The root's resolution of a first split was lost, and `deed ls` then timed out.

**Cause.** The repair skipped to generation 1,024, and the pending intent then replaced that map by generation 1. Generations are now skipped after all moves are applied.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).
