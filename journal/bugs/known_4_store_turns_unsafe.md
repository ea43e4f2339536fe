# A store that turns unsafe breaks the promises until the next check

**Found by** a model-run review of the manual of 0.3.0, which states this limit. Version 0.5.0 [checks the store around each takeover](../store-checks.md#checks-around-takeovers) (S99).

**Symptom.** If the store or a proxy starts to ignore conditions or to cache replies, nodes keep acknowledging for up to 90 s.

**Cause.** The store is the only arbiter, and the checks of S28 are samples.

## Why no complete fix exists

Let a proxy start to show two nodes separate copies of the pool, as a cache does, while they cannot reach each other. To each, the
other looks crashed, and every reply is one that a correct store would give in that case. Since a node must take over from a
crashed one, both commit the same name. No check through that store can tell the runs apart, however often it runs. The proxy may
also be correct for all keys that the checks use.

The argument that was first proposed is too short. It said that two writers can each write, read back and acknowledge in turn if
conditions are ignored. That is true of this protocol, but does not exclude another. While reads stay consistent, writers can
agree without conditions: each writes a key of its own, and then reads those of all others. That needs a new format, and a read
after each write instead of beside it. It would leave the stale reads above.

| Partial remedy | Verdict |
|---|---|
| A write with a false condition beside each segment | Finds a store that ignores all conditions at once. It doubles the PUTs, and misses one bad proxy among several, as well as every cache. |
| Checks every few seconds | Shortens the period in proportion. Each round has 12 requests, and an idle node has a budget of one a second. |

S99 leaves a defect that begins after a sealer's check, or affects only the old leader's path or the zonal buckets. Two rules limit all three to a leader that commits while it is sealed.
The sealer walks the log again (S131), so it replaces no segment of a crashed or paused leader. A leader acknowledges only with a read of its open head from the last second (S5).
`REACH_SEAL_REPLACES_SEGMENT` in `model/unsafe_store.pml` shows the rest. Closing it needs the head read after each write instead of beside it, which adds a GET's latency to every publish.
A delayed write that should have been rejected can also replace a seal or a register; its sender acknowledges nothing, but the pool may need a repair.
`deed probe` through a new proxy, before the nodes use it, remains the protection.

**Tests.** `ConditionVerifierTest` in `tests/library/pool_setup_test.cc`, `sim/unsafe_takeover_scenario.cc` and `sim/unsafe_store_check.cc`.
`LogTest.KnownBugSealReplacesAConcurrentSegmentIfTheStoreTurnsUnsafeAfterItsCheck` is expected to fail.
