# An interrupted discard lost changes that no run reported

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** The first run printed nothing, and the second found nothing to list.

**Cause.** The losses were printed only after the whole repair had succeeded.

**Fix.** `RepairOptions::on_discard` precedes each discard, and the command prints the loss to standard error there.

That still lost the list together with the terminal. Since 0.5.0, the repair also stores it under `losses/` first (S107). Every repair reports those lists, and one
that discards deletes them as its last step, after it has printed them.

**Rejected.** The logger drops lines while its reader is slow. One register would be rewritten for each of up to a million losses. A list that is never deleted would keep
the names of erased parts.

**Cost.** A discarded loss is printed twice. A stored loss is also listed if the discard did not follow.

**Test.** `InterruptedDiscardHasAnnouncedWhatItsRepetitionDoesNotList` in `tests/repair/lost_records_test.cc`, and
`InterruptedDiscardTest`, which crashes a repair at each of its writes.
