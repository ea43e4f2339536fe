# A restored leader and its restored witness missed a reused id

**Found by** the model-run tester `stores`, which restored the memory and the registers of unchanged processes. It is what [the witness](restored_leader_misses_reused_id.md) had left of that bug.

**How it showed.** Two publishes with one plain id and different names both committed in a split table.

**Cause.** The leader of the id's shard granted a claim before it was stored, under the [claim lease](../claim-lease.md). The only other evidence was in the memory of the witness.

**Fix (S109).** A claim is granted only once it is in effect, as in 0.4.0. The lease, the witness, S139 and their model are removed. No protocol without that write survives a restore of all processes.
A lease that 0.5.0 has stored still causes id fences (S110), because a crash before the upgrade may have lost its claims.

**Cost.** A publish with a plain id to a split table takes two store writes in sequence. Aligned ids, which the project's clients create, are not affected. These are from seed 1 of `deed-load-sim`, whose ids are plain:

| Scenario | Before | After |
|---|---|---|
| `one_table`: publish p50 and p99 | 96 and 171 ms | 181 and 278 ms, against a target of 250 for the p99 |
| `slow_cpu_busy_table`: final p99 | 164 ms | 351 ms, against a target of 300 |

**Tests.** `IdClaimWithoutMovesTest.NoOperationIsExecutedBeforeItsClaimIsStored` and the mutant `claim_granted_before_effect`. `deed-sim --operation-ids` and `AReuseIsDetectedAfterAnEarlierReleaseHasLostAClaim` now store the
leases of 0.5.0 themselves. The tests of the lease's latency and of its handover went with it. The script now gives the first use a timeout, since that use no longer commits while the leader cannot write.
