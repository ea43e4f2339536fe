# A join hid acknowledged parts after an earlier split or join had overlapped a purge

**Found by** a model-run test of the catalog.

**How it showed.** A table without runs was split or joined during the purge of a drop. The drop was undone, and the table was joined. Up to half of its parts then got 404, and fsck passed.

**Cause.** Resident dropped parts stayed in a shard whose new range excluded their names. A flush wrote them into a run, and their purge left shadows. `InheritRuns` assumed that the sources of a join have
disjoint names, so those shadows hid the parts that another shard had bound.

**Fix.**

- The resolution of a split, a join or a transfer purges the resident dropped parts, so no shard keeps a name of another. The stored ones are the subject of [rename_waits_for_purge_of_drop](rename_waits_for_purge_of_drop.md).
- A shard in which an earlier release has left such a drop neither flushes nor moves before its purge.
- For pools that have such entries already, a move narrows each run and each shadow to the range of its source. That range is empty for a shard outside the generation.
- fsck reports a bound part outside its shard's range as `misplaced_part`. For a removed entry it only logs a warning, since no call sees it and the next move omits it.

Parts that a join of 0.5.0 has already hidden [need a repair](parts_hidden_by_older_join_stay_absent.md).

**Cost, by reasoning.** The runs of a split table are now rewritten once after each join or transfer, as they are after a split.

**Leads.** The stale shadows could also arise at a first split, which the same fix covers. A transfer does stage parts whose segment is unproven, but the source's intent follows them in the same log, so no such
transfer commits. A proof before the lock's reply was tried and reverted, since it adds a wait. Version 0.7.0 has that proof.

**Tests.** `PendingDropTest.AJoinIgnoresTheMisplacedShadowsOfAnEarlierRelease` and `...OfTheRoot` build the state of 0.5.0, and failed before the fix. `RunOracle` now requires that each flushed name is in its
shard's range, and that a move leaves no resident dropped part. The first of these checks alone failed in none of 1,010 seeds before the fix, so `deed-sim --drops` was added, with slow purges and an exact model.
In one manual run, 0.5.0 itself left 1,585 such entries. After the upgrade, fsck warned of them, and the join kept all 4,350 parts.
