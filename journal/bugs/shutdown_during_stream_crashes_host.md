# Destroying a node while the sink of a stream ran crashed the host

**Found by** a model-run test of the clients.

**How it showed.** SIGSEGV in `TransferQueue::Entry::~Entry` on the node's thread.

**Cause.** Between two batches, the stream belonged to no call, so the shutdown did not cancel its read-ahead. The loop also read a member of the destroyed node.

**Fix.** The stream registers with the `CallRunner`, which cancels it with the running calls, and the loop keeps its own reference to that runner.

**Test.** `HostProcessTest.TheNodeMayBeDestroyedWhileTheSinkOfAStreamRuns`.
