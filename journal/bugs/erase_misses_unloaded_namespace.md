# An erasure missed a dropped table whose entry in `unloaded/` was damaged

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** After one bit of that object was flipped, `deed gc erase` exited with 0 and left the dropped bytes, also
after a repair.

**Cause.** The erasure took `unloaded/` for complete, and the repair wrote entries without `has_retained_parts`.

**Fix.** The erasure also lists all shards and reads their bindings. For an unloaded one whose entry is missing or outdated,
it decodes the marker. The repair sets the flag. Failing on a corrupt object was rejected, since it misses a deleted or
outdated one. Waking every shard without an entry would load all empty namespaces.

**Cost.** An erasure reads one binding for each shard, and one marker for each empty one. It fails if one of them is damaged.

**Test.** `UnloadedRetentionTest.ErasureFindsANamespaceWhoseEntryIsMissing` and `...IsOutdated`.
