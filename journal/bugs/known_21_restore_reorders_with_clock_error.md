# A restore of a split table gave a state that never existed

**Found by** an earlier review (known bug 21), and reproduced by the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** With two leaders 2 s behind, the states before 20 sequential publishes had later parts, or lacked earlier ones. With equal clocks, a simulator seed
restored a wrong state before a drop whose view had ended.

**Cause.** S69 selects transactions by their timestamps. Nothing checked that the clocks agree, and two dependent transactions could share a millisecond.

**Fix (S91).** Three parts make timestamps order the transactions, and a restore checks their conditions.

1. A shard of a split namespace reveals a change no sooner than 5 ms after its timestamp. The store write usually takes longer. So clocks within 4 ms of each other order a transaction after all that were revealed before it started.
2. A transaction across shards takes a time above the clock of each shard at its lock. A shard notes a time that is still ahead of its clock at the resolution.
3. `CheckTimestampOrder` asks every shard. One without a change within 4 s of the time, the bound of S83, needs nothing more. Each other one needs a leader that has
   stamped those changes itself, and whose clock has made no step against its monotonic clock since. The restoring node bounds the offsets of those clocks by the times of up to 32 round trips.

Otherwise the restore is `expired`, and the message names the cause. The check assumes that the leaders' monotonic clocks have run at one rate since the restored time. It
misses an error of over 4 ms that a time daemon has slewed away since, because Linux slews both clocks. It also misses a skewed transaction
that stayed unresolved for over 4 s in a shard without other changes.

[Stored comparisons](slewed_clock_reorders_restore.md) have since replaced the third part.

**Rejected.**

- Removing `--at` and `--before` from split tables, which are the busiest ones.
- Relying on the store's `Date` alone. Its resolution is a second, so every busy table would be refused.
- Restoring only to logged cuts. They omit acknowledged parts, so `--before` would be inexact.
- Exchanging timestamps between all leaders before each acknowledgement. That needs no assumption about clocks, but one dead leader would delay every shard.

**Cost.** Writes of a split namespace take at least 5 ms, which shows only on a faster store. A busy time is refused if the clocks differ by over 4 ms, or if one of its shards has
had another leader since, or has one of 0.3.0. Undos of drops, views and revisions are not affected.

**Tests.** `SplitRestoreTest` in tests/node/restore_test.cc, and `CheckedViews::ListAtTime` and `UndoDrop` in the simulator, which no longer exempt wrong clocks or split namespaces.
