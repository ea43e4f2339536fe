# A long partition lost the abort of an abandoned write

**Found by** a model-run test of suspected losses.

**How it showed.** After a partition of 40 s, a delayed PUT replaced an object that was acknowledged meanwhile.

**Cause.** The abort was one call with a timeout of 30 s, and nothing else stopped the copy.

**Fix.** The leader executes a forwarded try only if its names were not written since the sender last checked its client. [abandoned-tries.md](../abandoned-tries.md#the-fence) has the design and the costs.

**Test.** `CallerFenceTest` in `tests/gateway`, in which no abort arrives, and the runs of the gateway simulation with delayed peer messages.
