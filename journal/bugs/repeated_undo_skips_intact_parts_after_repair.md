# The repetition of an undo omitted intact parts after a repair

**Found by** the model-run tester `operator_commands`.

**How it showed.** An undo was killed, and `deed repair --discard-lost` removed one lost part from the drop. The repeated undo exited with 0, and the table lacked one intact part.

**Cause.** Two runs over one revision compared their progress by their counts. A discard shortens the state before a drop, and keeps its revision.

**Fix (S90).** A count is trusted only while the digest of the other run's last name is at the position that it predicts. Otherwise the run stores `has_other_listing`, and both compare by names from then on.
If the repair has discarded that last name, the repetition fails and asks for `--restart`.

**Rejected.** Always comparing by names: the record has only their digests, so each request of a repeated restore would scan the whole state.

**Cost, by reasoning.** One SHA-256 of each name for each unfinished run over the same listing.

**Tests.** `LostRestoreTest.RepeatedUndoBindsAllPartsThatARepairHasKept` and `RepeatedUndoFailsIfARepairHasDiscardedTheBoundOfItsProgress`.
