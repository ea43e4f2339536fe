# Running nodes never served a repaired split table again

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** After all shards had lost their markers, the nodes that had used the table timed out on it, and stayed healthy.

**Cause.** The rebuilt shards had no map, and a node never replaces its cached map by an earlier generation.

**Fix.** If the root and all shards of the newest known generation have losses, the repair adds 1,024 generations with the same
division.

**Rejected.** Letting a cache go back would reuse generation numbers. A node with the old map of a reused number would then list
only some of the shards.

**Limit.** A node could have cached more lost generations than that; see [second_repair_leaves_stale_shard_map.md](second_repair_leaves_stale_shard_map.md).

**Cost.** The map of that table grows by about 4 KB.

**Test.** `RunningNodeServesATableWhoseShardsHaveAllLostTheirMap` in `tests/repair/lost_records_test.cc`.
