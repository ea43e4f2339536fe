# A running node cannot use a split table after its second repair (K67)

**Found by** the model-run tester leads, on 0.5.0.

**Symptom.** A split table lost all its shards twice. A node that had cached its map between the two repairs timed out on it.

**Cause.** Each repair added 1,024 generations to the surviving map, so the second one stayed below the cached generation.

**Fix.** An empty object under `generations/` precedes each generation that is a multiple of 1,024, in a split, a join or a repair. A repair skips past the newest one.

**Rejected.** An epoch in the map. A request names only its generation, so a node with the old map of a reused number would list only some shards.

**Cost.** The map grows by up to 8 KB in each such repair.

**Test.** `RunningNodeServesATableAfterItsSecondRepair` in `tests/repair/move_damage_test.cc`. No test reaches 1,024 splits.
