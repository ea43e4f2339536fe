# A restore with `keep_existing` bound merged parts beside their output

**Cause.** A restore into its own namespace bound every absent name of the state. Only the undo of a drop was restricted, to its prefix. With `before` a merge, a time or a revision,
the sources of every later merge were absent too.

**Fix.** After it has listed a page of the target, the restore reads the feed from its state until it has seen the removal of each absent name. It fails if that transaction bound a name that
still has a successor. A name that a drop has covered since the state needs no feed. If the feed does not reach the state, any part that the state lacks counts as a successor. `restart` overrides it,
since it already means "bind merged parts again".

| Option | Why not |
|---|---|
| Refuse every `before` that is no drop | It breaks the undo of a removal beside inserts, which 0.4.0 allows, and leaves `time_ms` and `revision` wrong. |
| Skip the replaced parts | A transaction that replaces a partition looks like a merge, so its undo would report success and restore nothing. |

A merge that removes its sources in a later transaction than it binds its output is not recognized, and neither is an output that was dropped and restored.

**Tests.** `test_undo_of_a_merge_binds_its_sources_only_without_its_output`, which fails with the programs before the fix, and `UndoOfARemovalBindsNoSourceOfALaterMerge`,
`StateOlderThanTheFeedIsNotRestoredBesideNewerParts` and `UndoOfAMergeBindsNoSourceBesideItsOutput` in `restore_test.cc`.

## Drops hid the successors

An independent tester found two more cases. The check skipped every name that a drop had covered since the state, so it missed a merge that was followed by a drop and its undo, and a transaction with a drop and a put.
It now reads the feed for those names too, and a name stays a successor after its removal. Test: `ADropDoesNotHideTheSuccessorOfAPart`.

That still missed a merge of two transactions, so [a stricter check](restore_misses_merge_of_two_transactions.md) has replaced the feed.
