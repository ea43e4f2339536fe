# No repair makes a table listable whose run has no intact copy of a listing block

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** A listing block of a run was damaged in both copies. Listings failed, and each repair only reported two damaged copies.

**Cause.** The trace reads only the blocks with manifests, so the shard counted as readable, and nothing salvaged it.

**Fix.** The run is encoded again from its manifests, and stored if the checksums match. Otherwise, as after a change of the compression library, the shard counts as unreadable, and a discard rebuilds it with all its parts.

**Test.** `LostListingBlockIsRebuiltFromTheManifests` in `tests/repair/move_damage_test.cc`.
