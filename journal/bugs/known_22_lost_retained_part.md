# A repair could not discard a lost retained part, and said that it had

**Found by** the model-run `repair` test, on 0.3.0; the manual had admitted the first half.

**Symptom.** Exit code 0 and `losses_discarded`, while fsck still reported the part, under its internal name.

**Cause.** No transaction can name an internal part, so the removal skipped them.

**Fix.** The repair takes the shard over, and removes the retained part by a record. The undo of a drop then restores the other
parts. A staged part is removed under its name after its intent is resolved. Losses have the name that callers know.

**Rejected.** Ending the view or the undo deletes intact parts; see `repair_ends_view_without_report.md`.

**Cost.** The shard moves to the repair and back.

**Test.** `RemovesALostDroppedPartAndKeepsTheUndoOfTheOthers` in `tests/repair/lost_data_test.cc`.
