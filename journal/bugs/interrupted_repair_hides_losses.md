# An interrupted discard lost changes that no run reported

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** The first run printed nothing, and the second found nothing to list.

**Cause.** The losses were printed only after the whole repair had succeeded.

**Fix.** `RepairOptions::on_discard` precedes each discard, and the command prints the loss to standard error there.

**Rejected.** The logger drops lines while its reader is slow. A stored list would need a new kind of object, and a rule for when
it counts as read.

**Cost.** A discarded loss is printed twice.

**Test.** `InterruptedDiscardHasAnnouncedWhatItsRepetitionDoesNotList` in `tests/repair/lost_records_test.cc`.
