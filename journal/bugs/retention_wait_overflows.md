# The wait for the retention period overflowed

**Found by** three tests of the collector under UBSan, while 0.4.0 was developed.

**How it showed.** UBSan reported a signed overflow in `Collector::Actor::DeleteOnce`.

**Cause.** It added `max_retention_wait` to the current time before it compared the sum with the deadline. An unlimited wait overflowed.

**Fix.** It limits the duration first.

**Test.** `./run sanitize`, which fails without the fix.
