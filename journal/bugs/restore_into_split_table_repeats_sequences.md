# After a restore into a split table, other shards assigned the restored sequences again

**Found by** a model-run test of tables.

**How it showed.** After a restore into an empty split table, all 10 later parts of another shard key got sequences of restored parts.

**Cause.** A stated sequence raised the version index only of the shards that had a name of its transaction.

**Fix.** All current shards take part in a transaction that states a sequence. The further ones take a shared lock on an unused name, so such transactions do not exclude each other. This covers restores,
imports and backups. A part that is written during a copy may still get a sequence that a later batch states.

**Cost, by reasoning.** In a split table, such a transaction always has two phases, and logs an intent in each shard.

**Test.** `TwoPhasePlanTest.AStatedSequenceRaisesTheSequencesOfAllShards`.
