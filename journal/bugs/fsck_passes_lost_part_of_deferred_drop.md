# fsck and repair pass a pool that has lost a part of a deferred drop

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** The blob of a dropped part was lost before its purge. fsck and the repair passed, and the undo then bound an unreadable part.

**Cause.** The scans that find the parts of a damaged object omitted dropped parts.

**Fix.** They report a dropped part that a view or an undo contains, under the name of its later retained part. A discard purges it at once, also from former runs, and removes that retained part.

**Test.** `LostPartOfAnUnpurgedDropIsFoundAndDiscarded` in `tests/repair/move_damage_test.cc`.
