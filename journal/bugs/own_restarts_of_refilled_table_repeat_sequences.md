# Two undos with restart repeat sequences after a snapshot has refilled their table

**Found by** a model-run tester of the fixes of imports and restarts.

**How it showed.** A table was dropped, refilled by a snapshot, and dropped again. Overlapping undos of both drops bound the same sequences.

**Cause.** Two states of the target count as one table unless a transfer follows one.

**Status.** Open, and no fix was built. The first undo itself enters the restore history, so the rule for other sources would give an offset to the second of any two such undos, and put its old parts after newer ones.

**Tests.** The script, as an expected failure.
