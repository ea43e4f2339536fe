# A store that limits each key delayed takeovers through the check of its conditions

**Found by** a model-run sweep over seeds 1 to 60 of the load scenario `key_write_limit`. About a quarter missed its 3 s, and seed 23 had a call of 7.9 s.

**Causes.** There were two.

- The keys of [the check](condition_check_passes_without_refusal.md) were replaced 10 s after their creation, also in the middle of a takeover. The next check then had to detect the limit again, and wait a second for new keys.
- The 503s of its one key made a node limit all its writes, and a node with that limit added no keys. Each check then took 2 s, and its 503s renewed the limit.

**Fix.** The keys stay for 10 s after a throttled write, or if a check is running, for at most a minute. The trial of four new keys, which tells a key's limit from the bucket's, also runs while writes are limited.

**Other attempts.** Keeping them only after a throttled write left 7 of 60 seeds above the limit, since a check could begin just before their end. Keeping them after any use left 1, but changes the requests on every store.

**Result.** Seeds 23 and 46 still miss, with 3.4 and 3.9 s.

**Cost.** A node whose bucket throttles sends four more writes for each set of keys, and 32 if those four succeed.

**Tests.** `ConditionVerifierTest.KeysAreKeptAfterAThrottledCheck` and `AddsKeysAlthoughTheLimitOfOneKeyHasLimitedAllWrites`.
