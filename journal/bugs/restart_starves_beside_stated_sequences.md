# A restart never committed beside a writer that states sequences

**Found by** a model-run tester of the fixes of restarts. It was a regression of d02f641e.

**How it showed.** Beside four such commits a second, the undo of one removal failed at its timeout.

**Cause.** Each stated sequence enters the restore history, and each entry refused the first transaction of a restart.

**Fix (S151).** Only a snapshot needs that fence, since a restore has a run and an import has a claim. A snapshot needs an empty target, so the fence applies only if the comparison has found one. A restart of the target's own state also no longer waits for a plain undo of that table.

**Tests.** The script, and `RestoredSequenceTest.ARestartCommitsBesideMergesThatStateSequences`.
