# Clones and renames into two tables collapsed a partition

**Found by** the model-run tester `core_records`, in the [locks on shard keys](sequences_contradict_commit_order.md). It was never released.

**How it showed.** 100 clients each put a part into one table and cloned a part within one partition of another. About 80% of the calls stayed unresolved after 5 s, and so did plain inserts into that partition. Version 0.5.0 committed 155 a second.

**Cause.** A lock that reads a manifest waits for a read proof (S17d). The try had its exclusive key lock meanwhile, so the key served about 14 tries a second, and its queue exceeded their timeouts.

**Fix.** After a conflict at a key, a try first reads its sources with their proofs, under locks without keys that it releases at once. Its later locks skip the proof. If one reads other bytes, the try starts again with a proof in that shard.
The script committed 240 transactions a second in its first run. Three runs on a later commit and a loaded machine had about 80, with up to 3% unresolved. That difference is not traced.

**Cost.** One more round of requests after the first conflict at a key.

**What remains.** A try whose source keeps changing, or whose only conflict was a listing, still holds its keys during the proof.

**Tests.** `KeyQueueCloneTest`.
