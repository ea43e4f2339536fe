# Two tries could wait for each other until their deadline

**Found by** a model-run reader of the [queue of the key locks](inserts_into_several_tables_starve.md). It was never released, and has no script.

**How it showed.** `MUTANT_WRITER_PASSES_QUEUED_READER` of `model/lock_queue.pml` is the earlier rule, and deadlocks. The test shows the first half on a node.

**Cause.** A try that requires a name and binds another suspended in `YieldToWaiters` while its lock was queued. A writer of the required name that arrived then ignored this lock, since it was neither granted nor at the
writer's keys. The first try then waited for the writer, although it had a key of a later shard, for which the writer waited next.

**Fix.** A lock on names waits for every overlapping lock that preceded it, and not only for those at its keys (S49). A try that may not wait has no such predecessor, and nothing passes it.

**Cost.** A writer also waits for the readers of its name that are queued for a key.

**Test.** `LockOrderTest.AWriterDoesNotPassAQueuedReaderThatMayNotWait`.
