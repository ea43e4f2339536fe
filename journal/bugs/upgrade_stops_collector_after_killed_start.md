# The upgrade of an undamaged pool of 0.2 stopped the collector

**Found by** the model-run `review_f` test of 2027-01-08, on commit 2a781f3.

**How it showed.** A process of 0.2 was killed between the writes of its head and its member shard. After the upgrade, no
round committed, and `deed fsck` reported `unregistered_log` until a repair.

**Cause.** Since 91085b3, the upgrade took each unretired head without a member for evidence of a lost member shard, and
created a registration. A failed start leaves such a head too.

**Fix.** The upgrade seals the log first. An empty, sealed log has no references, so the upgrade adds it to a member shard,
and the collector retires it. Any other log still gets the registration. Only omitting the registration failed: fsck then
reported the log because of its seal. A check before the seal was rejected, since a paused writer could still commit.

**Cost.** The upgrade does not record the loss of a member shard whose logs are all empty.

**Test.** `test_head_of_a_killed_start_is_no_damage` in tests/upgrade.
