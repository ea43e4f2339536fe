# A repair listed a false loss at the end of a log, and a discard omitted a real one

**Found by** damage seed 5001889, in a model-run search. A test that was derived from it showed the omission.

**Symptom.** A sealed log had a corrupt last checkpoint, and its last segment was collected. The repair listed the slot of the intact
seal as lost. With `--discard-lost` it listed nothing, even if that slot was really lost. It then neither raised the horizon nor ended feeds.

**Cause.** A term that has a successor must end with a release or a seal. Only the last segment and its checkpoint state how many
further slots a sealer fills. Without both, the repair required the maximum. A discard seals the log and plans again, and the second
plan took the repair's own seals for the original ones.

**Fix.** Only a slot that is known to need a seal counts as evidence, and the repair keeps that evidence across its own seal.

**Limit.** A takeover, the collector or an earlier try of a repair may have sealed the log again. Then the loss is one of
[last segments](known_5_lost_last_segments.md), unless [a later term states the end](repair_omits_lost_end_of_resealed_log.md).

**Tests.** `SealAfterACollectedSegmentEndsItsTermWithoutLoss` and `DiscardListsALostEndThatItsOwnSealReplaces` in
`tests/repair/lost_records_test.cc`.
