# A queue of key locks failed every publication of a revision

**Found by** the model-run tester `core_records`, in the [queue of the key locks](inserts_into_several_tables_starve.md). It was never released.

**How it showed.** Beside 60 clients that cloned parts into one partition, or 300 that put parts, the publications failed, and a read-only `deed ls` timed out after 50 s.

**Cause.** A publication has one try, which waits half a second for the shard's locks to end. The waiting tries had moved into the lock table, so it had to wait for their whole queue.

**Fix.** The queue of clones is [short again](moves_into_two_tables_collapse_partition.md). A lock on names that is still queued when a publication starts is also released, and its try starts again.

**Rejected without a build.** Doing so for every listing would soon make all tries overdue, and those ignore listings. An ordinary listing instead repeats with longer leases.

**Cost.** Every 15 s, the queued tries of a table lose their order.

**Test.** `KeyQueueTest.ALongQueueFailsNoPublicationOfACut`.
