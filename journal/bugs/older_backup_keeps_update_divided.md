# A backup of 0.3.0 left an interrupted update divided

**Found by** the model-run fix of [a related bug](stale_pending_switch_empties_backup_table.md), from reading.

**How it showed.** An update was killed between its switches, and a run of 0.3.0 with `--prefix` followed. After the recovery, a moved part was in no namespace.

**Cause.** That release knows no stored switches. It drops the staged parts that they need, so they can no longer commit. It also replaces the claim
with one that lacks the source's address and marker, after which a run of 0.4 accepts an older copy of the source.

**Fix.** The claim's `source_pool_id` has the suffix ` (updates need deed 0.4 or later)`. Version 0.3.0 compares that attribute before its first transaction, and
refuses with an error that quotes it. A run of 0.3.0 that has already started is fenced by the claim's version. Version 0.4 accepts both forms.

**Rejected.** Refusing 0.3.0 only while an update is pending would still let it advance the backup beyond the marker, so an older copy of the source could pass.

**Cost.** After the first update by 0.4, the `deed backup` of 0.3.0 needs another destination. The first form of this fix [also excluded it after a failed run](failed_backup_locks_out_older_release.md).

**Removed in 0.5.0.** Format 4 keeps the commands of 0.3.0 out of both pools. So the fix, its tests and its script were deleted.
