# A pool that is recovered from a backup of 0.5.0 trusts the import markers of an exchanged table

**Open.** No fix has been attempted. The script of this name is an expected failure.

**Found by** the model-run tester test-restores.

**How it shows.** The repetition of an import into the recovered pool duplicates rows.

**Cause.** 0.5.0 has copied the markers of the table that had the name before the exchange, and the backup's table has had no transfer of its own.

**Proposed fix.** If an earlier release has written the last run, let the recovery mark each record of imports as incomplete.
