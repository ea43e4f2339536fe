# Date conditions missed an exchange of namespaces

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** `If-Modified-Since` got 304 for the older object that an exchange had brought in.

**Cause.** A transfer keeps the commit times, so `Last-Modified` went backwards.

**Fix.** The properties keep the time of the latest transfer, and an object's modification time is at least that, in reads and in listings. A gateway caches it for the version indexes that it had seen before the read (S153).
As on S3, a date still cannot tell two writes of one second apart; [gateway_clock_skew_returns_not_modified.md](gateway_clock_skew_returns_not_modified.md) has the rejected options.

**Cost.** One read of the properties whenever a gateway returns an object that is newer than all that it has returned from that bucket. After a transfer by 0.5.0, the time is that of the properties' last change before the upgrade.

**Test.** `test_exchange_advances_the_modification_time` in tests/e2e/test_gateway_buckets.py.
