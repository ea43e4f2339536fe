# The delayed write of a crashed gateway replaced a later write

**Found by** a model-run test of the gateway.

**How it showed.** The network delayed a forwarded PUT by 2 s, and its gateway was killed. The leader executed it after a newer PUT.

**Cause.** Only the sender's abort stopped such a copy.

**Fix.** The leader executes a forwarded try only if its names were not written since the sender last checked its client. [abandoned-tries.md](../abandoned-tries.md#the-fence) has the design and the costs. That also covers an abort that waits behind its write on a stalled connection.

**Test.** `CallerFenceTest` in `tests/gateway`, in which no abort arrives, and the runs of the gateway simulation with delayed peer messages.
