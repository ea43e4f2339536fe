# A backup worker led live tables, whose TTLs then never ended

**Found by** the model-run tester `backups`, on version 0.5.0.

**How it showed.** `deed backup --follow` took over tables without a leader. A part with a TTL of 3 s in them still existed after 90 s, beside two servers.

**Cause.** A transient node removes no expired part, and kept its shards until it exited.

**Fix.** Any transient node asks a registered server to take each of its shards in which a TTL is about to end (`HandOverExpiringShards`). Letting it remove the parts was rejected, because a worker would then empty the backup itself.

**Cost.** While no server takes such a shard, as in a backup, the node reads the registry every 16 s. A server that starts later may wait that long for it.

**Test.** `TtlTest.ATransientLeaderHandsItsTableToAServer`.
