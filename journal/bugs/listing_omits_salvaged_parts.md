# After a discard, listings omitted parts that could be resolved

**Found by** damage seed 5028197, in a model-run search.

**Symptom.** The store lost the checkpoint with a table's snapshot. After `deed repair --discard-lost`, two of its parts could be resolved, but were not listed.

**Cause.** A later relocation by the repacker had their manifests, so the repair kept them. A relocation states no last index, and the
lost snapshot had the only one. A listing omits the parts that were bound after that index.

**Fix.** After a loss, each replayed change raises the last index to the versions of its parts. Pieces of checkpoints did that already, but
ignored the later position at which a staged part is bound.

**Limit.** A table that was repaired earlier lists such parts once further writes have passed their index.

**Test.** `SalvagedReplicaTest.LastIndexCoversPartsWhoseOwnRecordsAreLost` in `tests/repair/lost_records_test.cc`.
