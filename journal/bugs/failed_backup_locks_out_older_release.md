# A failed backup locked out version 0.3.0

**Found by** the model-run `test_operator` test of 2027-01-09, on commit 5481c55. It was a regression of [another fix](older_backup_keeps_update_divided.md).

**How it showed.** Beside a busy leader of 0.3.0, a backup of 0.4 failed before it had copied anything, and recommended version 0.3. That version then refused the destination.

**Cause.** `Destination::Claim` wrote the suffix that excludes 0.3.0 at the start of each run.

**Fix.** `RecordSourceMarker` adds the suffix, in the transaction that stores the marker. That precedes every pending switch. A claim keeps the form that it has.
A new claim with `--adopt` has the suffix at once, since that backup may have a pending switch.

**Removed in 0.5.0.** Format 4 keeps the commands of 0.3.0 out of both pools. So the fix, its tests and its script were deleted.
