# A repair listed losses that had not happened

**Found by** a damage seed before 0.3.0, and damage seed 72012472.

**Symptom.** With a damaged head of a retired log whose empty term a binding lists, the collected slots were listed as lost. In
seed 72012472, a leader exited between the marker's snapshot and the binding, and the repair listed a term that had never existed.

**Cause.** Only the head counted as evidence of a retirement. A snapshot in the marker counted as evidence of the next term.

**Fix.** A sealed log with collected slots that is in no member shard, not in the cut, and has no registration gets a retired
head. Three further objects would have to be damaged to fake that. A snapshot implies the next term only if the binding is lost.

**Limit.** Until the collector deletes the registration, [the index](repair_lists_loss_for_retired_log.md) must prove the
retirement. A dry run cannot ask a leader, since it writes nothing. A lost `gc/state` was the only record
of a pause. It also had the list of damaged blobs, so uploads now trust none until a full check.

**Cost.** None.

**Test.** `LostHeadOfARetiredLogWithAnEmptyTermIsNoLoss` and `SnapshotInTheMarkerOfTheBoundTermIsNoLoss` in
`tests/repair/lost_records_test.cc`.
