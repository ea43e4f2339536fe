# A store that turns unsafe breaks the promises until the next check

**Open.** **Found by** a model-run review of the manual of 0.3.0, which states this limit. Version 0.5.0 [checks the store around each takeover](../store-checks.md#checks-around-takeovers) (S99).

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

## What the order of the requests closes

S99 leaves a defect that begins after a sealer's check, or affects only the old leader's path or the zonal buckets. The leader reads its head or asks its witness after each write (S5, S201), and the sealer walks after
its fence (S131). So [a seal replaces no acknowledged segment](known_k1_unsafe_store_loses_commit.md), and a segment that replaces a seal is not acknowledged.

A [fence object](unsafe_store_reopens_sealed_log.md) keeps a delayed write of the head from reopening the log, and a [nonce](known_k1_stale_reads_hide_commit.md) exposes a cache. These losses remain:

| Case | Shown by |
|---|---|
| A delayed seal replaces an unacknowledged segment, which another node may have read and served. | `REACH_SEAL_REPLACES_SEGMENT` in `model/unsafe_store.pml` |
| [A delayed segment replaces a seal](delayed_segment_replaces_seal.md). | Its script |
| A proxy repeats a write of the head that it has answered. | `ReopenedHeadTest.KnownBugProxyRepeatsAnAnsweredWriteOfTheHead` |
| The sealer cannot reach the [commit witness](../commit-witness.md), and the writer's clock stops. | `WitnessedLogTest.KnownBugSealerMissesTheWitnessOfAPausedMachineOnAnUnsafeStore` |
| A delayed write replaces a binding. | The argument below |
| The store answers from an outdated replica. | `REACH_STALE_HEAD_LOSES_SEGMENT` |

Each further object closes one case at most. A write that is sent before the store turns unsafe can arrive afterwards, and its sender may be dead by then, so no check stops it. It then replaces whatever has won its key. So every key
for which two processes compete can change after its readers have acted on it, and only a format without such keys would be safe. `deed probe` through a new proxy, before the nodes use it, remains the protection.

**Tests.** `ConditionVerifierTest` in `tests/library/pool_setup_test.cc`, `sim/unsafe_takeover_scenario.cc` and `sim/unsafe_store_check.cc`.
