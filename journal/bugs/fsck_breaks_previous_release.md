# `deed fsck` disabled a running pool of 0.2

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** After `deed fsck` or `deed gc pause` of 0.3, the collector of 0.2 failed, and no node of 0.2 could start.

**Cause.** Those commands open a read-only node, which skips the upgrade, and then wrote `gc/state` in format 3. Each writer
had to remember the format check.

**Fix.** S72. The one function that sends a PUT refuses every key outside `probe/` until the pool is upgraded or this process
has begun the upgrade. fsck then runs without a pin, as with read-only credentials. An `Admin` that was opened earlier
notices the upgrade at its next call. Refusing only registers was rejected, since fsck also writes runs.

**Cost.** On such a pool, fsck keeps its counts in memory, cannot resume, and may be interrupted by the old collector.
`--rebuild-index`, `gc pause` and `gc resume` need the program of 0.2.

**Test.** `UpgradeTest.ReaderWritesNothingToAPoolThatIsNotUpgraded`, and `test_commands_without_a_log_change_nothing` in
tests/upgrade.
