# A repair left a part twice without `--divide-transactions`

**Found by** a report of two successive repairs, which had no script. Reading the code gave two causes, and tests confirmed both.

**A seal hid a lost end.** A term with a successor has ended with a release or a seal, so a missing seal is the only evidence that the end of
its log is lost. A repair seals that log if another of its namespaces needs a rebuild. It remembered the missing seal only in memory. So the next
repair, and even its own next plan, loaded the namespace without the lost records, and listed nothing.

The repair now leaves one slot empty, and its seal states that slot to be durable. Every later load and repair finds that gap, also for the log's other
namespaces, whose last records may be lost too. This replaces the set of terms in memory. Storing the position in the head at once was rejected:
an operator who then restores the lost seal from a copy would keep a false loss.

**Shards of one namespace leave no evidence.** They have no links. Their intents are collected with their segments, and one leader logs a rename between them
without any intent. So a discard in a shard of a split namespace now always needs `--divide-transactions`. Links between all shards would be exact, but
would add about 40 bytes for each pair of shards to every merge, only to save an option in a rare repair.

**Test.** `tests/repair/repeated_repair_test.cc`.
