# Beside one writer, a repair damaged the table and never finished

**Found by** the model-run `repair` test, on 0.3.0.

**Symptom.** Each `deed repair --discard-lost` of lost receipts exited with 1. fsck then reported an unreadable namespace, and the
collector stayed stopped.

**Cause.** The repair stored term t + 1 in its checkpoint before it had bound it, against S10. The sealed leader bound that term
first, so two logs had it.

**Fix.** A readable namespace is taken over like any other, and one record removes the run and raises the horizon. An unreadable
one is bound first, with its predecessors, and checkpointed afterwards, so a crash leaves an empty term. In that order a writer's
takeover could seal the repair's log before its checkpoint. So a takeover loads a term without an address before it starts a
recovery.

**Rejected.** Binding only the new term would let running logs forget the predecessors that a second try needs. An invalid binding
as a lock would look like damage to a second repair.

**Cost.** Discarding receipts no longer stops the collector or rebuilds the index. A namespace that 0.3.0 has bound twice is
loadable, so its writer can still win each try; the repair then fails without harm.

**Test.** `DiscardsReceiptsBesideAWriter`, `WriterDoesNotSealTheRepairBeforeItsSlowCheckpoint` and
`InterruptedRepairCanBeRepeated` in `tests/repair/concurrency_test.cc`. The second one passed without the fix in its first two
forms, which only slowed the repair's writes; it now pauses the repair.
