# A node forgot its shard maps while calls used them

**Found by** a model-run reading of the code. It has no script, since it takes 10,000 split tables.

**Cause.** `ShardMapCache` was cleared at 10,000 maps. The opening of a view keeps the number of a generation across a suspension, and `ViewClient::OpenInShards` then indexes the cached map with it, which was out of bounds after that.

**Fix.** The cache evicts nothing, so the known generation of a table never decreases.

**Cost.** A node keeps one small map for each table that was ever split and that it has used.

**Test.** `TwoPhasePlanTest.AViewOpensWhileItsNodeLearnsManyMaps`.
