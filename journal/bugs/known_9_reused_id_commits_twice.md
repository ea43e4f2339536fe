# A reused operation id committed once in each shard

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** One `Idempotency-Key` for publishes of other names committed once in each shard of a split namespace, instead of giving 422.

**Cause.** The first name of an operation selects the shard of its receipt, so two uses of an id need not meet.

**Fix (S48).** The last two bytes of an id select a shard of its generation. Unless that is the home shard, the submitting node first logs a *claim* there:
an abort that carries the digest of the mutations. So every use of an id passes one shard, and the second one finds another digest.

- A claim is the refusal that an abort leaves in every shard (S45), and ranks lowest among the answers. Waits and aborts need no change for it, and leaders of 0.3.0 store it correctly.
- A claim that finds a plain abort completes that abort. Otherwise two uses could both pass the receipt of an abort that was interrupted.
- A leader redirects an operation whose caller has a map from before the generation of the id, since that caller may have skipped the claim.
- A node that generates the id copies 16 bits of the name's hash into it. The id then selects the home shard in nearly every map, and needs no claim.

**Failed attempt.** Selecting the home itself by the id gave most publishes two phases. On 0.3.0, the publish p99 of the load simulator's `one_table` rose from 152 to
506 ms, and the cost from $1.32 to $2.43 per million parts. Existing generations would also have needed a flag that nodes of 0.3.0 ignore.

**Cost.** In a split namespace, most operations with a caller's id take one more store write, and a second receipt. In the load simulator, whose clients give ids, `one_table` with seed 1 has a
publish p50 of 138 and a p99 of 229 ms, at $1.73 per million parts. Version 0.3.0 had 73 and 197 ms, at $1.35. A failed leader now also delays the operations whose id selects its shard, which
no design with one commit for each id can avoid. So `other_shard_p99_ratio <= 1.2` is missed, with 3.0 in `one_table_killed_leader` and 3.7 in `one_table_slow_leader`. Both still recover in 3 s.
Nodes of 0.3.0 log no claims.

**Tests.** `IdClaimTest.ConcurrentUsesOfAnIdCommitOnceInASplitNamespace` and `AGeneratedIdNeedsNoClaimAndCannotBeReused`. The simulator's `ReuseOperationId` no longer exempts split namespaces.
