# A damaged pool of 0.2 could be neither upgraded nor repaired

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** With a corrupt `gc/state` or member shard, the repair asked for an upgrade, and the upgrade failed with
`corrupt`.

**Cause.** The upgrade skipped damaged seals and bindings, but not damaged registers.

**Fix.** It skips them too, since 0.2 cannot read them either. It finds the logs to seal by
listing the heads. The repair then works as on any pool. An upgrade by `deed repair` itself was rejected: a command that
users run beside their nodes should not take a step that has no downgrade.

**Cost.** The upgrade cannot ask the servers of a corrupt member shard whether they run, so it seals their logs without a
refusal.

**Test.** `test_damaged_pool_is_upgraded_and_repaired` in tests/upgrade.
