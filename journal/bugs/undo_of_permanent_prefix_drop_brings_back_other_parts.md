# The undo of a permanent or empty drop of a prefix brought back merged parts

**How it showed.** As in [the undo of an ordinary drop](undo_of_prefix_drop_brings_back_other_parts.md), but the drop was permanent or had removed nothing.

**Cause.** That fix took the prefixes from the drop's view, and these drops leave none.

**Fix.** The receipt has the digests of the prefixes that the operation has dropped in its home. The restore is `invalid_argument` unless one of them covers its prefix.
Outside the home, the state before such a drop is `expired` anyway.

**Rejected.** The shard's history of drops has no operation ids, omits a drop that removed nothing, and holds only 255 entries. The prefixes themselves would outlast an erasure.

**Tests.** `RestoreTest.UndoOfAPermanentDropOfAPrefixNeedsThatPrefix` and `RestoreTest.UndoOfADropThatRemovedNothingBindsNothing`.
