# A backup over 50 Mbit/s copied nothing

**Found by** the model-run `backup` test of 2027-01-08, on commit 6958471.

**How it showed.** With 80 parts of 8 MB, the run exited with 1 after 130 s and 814 MB of uploads, and had staged no part.

**Cause.** Single requests tracked their progress, but the waits above them had constant deadlines: a commit's wait for its upload, a writer's wait for memory, and
a stream's wait for a batch. Concurrent transfers share the link, so all expired together, and each retry started over.

**Fix.** `TransferQueue` keeps a node's uploads, streamed reads and such waits in arrival order. A wait times out once neither its own transfers nor earlier ones have
advanced for the timeout. Retransmitted bytes do not count. `Node::Commit` keeps its hard timeout, since its caller can keep the upload. The callers that cannot, which are the
commands, the gateway, a publish over HTTP and the copies of a restore, first wait for the upload in this way.

That left parts of 900 KB, whose bytes travel with their commits: at 3 MB/s, 3 of 300 were copied after 150 s. So `PartPipeline` also limits the running jobs of parts of up to
4 MiB to a window of bytes. It starts at 4 MiB, doubles while jobs take under a quarter of the timeout, and halves otherwise.

Two other designs were rejected without a trial. The progress of the whole node would keep a read of a stalled object waiting for as long as the node is busy. A window for all of a node's transfers
needs a slow start on fast links, and takes a brownout's latency for a slow link.

**Cost.** On a full link, such a call takes as long as the buffered bytes before it, instead of failing. A publish can wait one timeout for its upload and one for its commit.
The transfers still share the link, so a kill loses up to `--buffer-limit` of them. While the store throttles reads, a batch keeps its constant deadline.
A command reaches its full concurrency for parts of a megabyte only after six rounds of jobs. Creating a destination still needs one chunk of 8 MiB within the timeout.

**Test.** `SlowLinkTest` in `tests/data/slow_link_test.cc`, and `tests/e2e/test_slow_link.py`. The reproduction is `tests/reproductions/backup_never_progresses_on_slow_link.py`.
