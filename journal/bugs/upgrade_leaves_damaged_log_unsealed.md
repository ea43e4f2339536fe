# A paused node of 0.2 committed after the upgrade if one object was damaged

**Found by** the model-run `review_a` test of 2027-01-08, on commit 77280e1.

**How it showed.** With a corrupt head or last segment, or a missing member shard, the upgrade succeeded and the resumed node
acknowledged publishes.

**Cause.** The upgrade ignored a seal that failed with `corrupt`, and took a missing member shard for one that was never
created.

**Fix.** It always lists the heads. A damaged log gets a seal after its last listed slot, and at least at its floor. The
first empty slot was rejected, since it may be a lost segment. A nonempty log that no member shard lists gets a registration, so that
no round commits without its references until a repair.

**Cost.** The upgrade lists `logs/`. In a damaged log, a write that was in flight may still fill an empty slot before the
seal; if none does, the repair lists that slot as lost.

**Test.** `test_damaged_pool_is_upgraded_and_repaired` in tests/upgrade.
