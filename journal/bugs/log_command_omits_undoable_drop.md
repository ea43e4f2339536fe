# `deed log` omitted a drop that could still be undone

**Found by** the model-run tester `gateway`.

**How it showed.** In a split table with continuing inserts, the log had older and newer inserts, but not the drop of a partition.

**Cause.** The command added only the drops that precede the log's first entry. But the log has gaps: a segment with live bytes outlasts that of the drop, and each shard trims its own history.

**Fix.** The command lists the undoable drops first, and prints each one at its time unless a page has had its operation id.

**Test.** `test_log_fills_its_gaps_with_undoable_drops`.
