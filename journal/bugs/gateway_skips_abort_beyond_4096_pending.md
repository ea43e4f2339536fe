# With 4,096 pending aborts, an abandoned write was not aborted

**Found by** a model-run test of suspected losses.

**How it showed.** While the aborts of unavailable buckets were pending, a delayed PUT to a healthy bucket replaced a later one.

**Cause.** The node skips an abort at that limit, and nothing else stopped the copy.

**Fix.** The leader executes a forwarded try only if its names were not written since the sender last checked its client. [abandoned-tries.md](../abandoned-tries.md#the-fence) has the design and the costs. The limit stays, since no later write depends on the abort.

**Test.** `CallerFenceTest` in `tests/gateway`, in which no abort arrives, and the runs of the gateway simulation with delayed peer messages.
