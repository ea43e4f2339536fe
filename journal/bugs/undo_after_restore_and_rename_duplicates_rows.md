# An undo after a rename bound a part beside the restore of another state

**Found by** random sequences of restores in a [model-run test](../independent-check-of-features.md#the-changes-for-the-release).

**Cause.** The progress of a restore belongs to the name of its target. After a rename, an undo searched the other names only for runs of its own state.

**Fix.** It also counts the runs of other states that may have bound parts in this table (8bfd306f).

**Test.** The script of this name.
