# Parallel restores of a split table's dropped partition refused each other

**Found by** the model-run tester test-restores.

**How it showed.** Restores of disjoint prefixes into a new table failed with "may duplicate its rows". This was a regression of S175.

**Cause.** A run had loaded the record before another one's first commit, and then listed that run's parts. It lacked the other's proof that the target had been empty.

**Fix.** A run without such a proof loads the record again before it fails, and repeats its check if the record now has one.

**Test.** `ParallelRestoreTest`.
