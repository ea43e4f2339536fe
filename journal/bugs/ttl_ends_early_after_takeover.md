# A TTL ended early after a takeover

**Found by** the model-run tester `tables`, on version 0.5.0.

**How it showed.** A leader whose clock was 1.5 s behind bound a marker in its first second, and was killed. The successor removed the marker 0.5 s early.

**Cause.** A slow clock is corrected only to the lower bound of the store's, and the TTL counted from that time.

It shares its fix and its cost with [the slow store clock](slow_store_clock_ends_ttl_early.md).

**Test.** `TtlTest.ALaggingDateHeaderBesideASlowClockShortensNoTtl`.
