# Changed tests of zonal logs

The writer of `zonal-fallback = false` is removed. `ZonalTest` and its subclasses used it by default, so all of them now run the writer that needs three buckets. Tests of the stored segments of that writer produce them with
`sim/cluster/two_copy_segments.h`. Unless a row names a file, the test is in `tests/node/zonal_test.cc`.

| Test | Change | Reason | What shows that its bug cannot occur |
|---|---|---|---|
| `KnownBugSegmentIsLostIfOneOfItsTwoCopiesIsDeleted` | Replaced | No writer acknowledges only two copies. | `SegmentSurvivesTheLossOfOneOfItsTwoZonalCopies`, with the same faults |
| `PublishWithoutFallbackEndsEarlyIfTwoBucketsFailForGood` | Removed | The writer now continues in that case. | `PublishEndsEarlyIfAllZonalBucketsFailForGood`; `RepairBesideTheLeaderKeepsItsLaterParts` |
| `WaitsForTheBucketsThatHoldTheSegmentOfItsFirstLife` | Removed | It tested the quorum of two. | `FindsTheSegmentThatItsFirstLifeHasAcknowledged`; `WaitsForOneZonalBucket` |
| `LeaderWaitsWhileTwoBucketsAreDownAndKeepsItsLog` | All three are down, and it no longer expects no standard copy. | A leader waits only then. | Itself, as `LeaderWaitsWhileAllBucketsAreDownAndKeepsItsLog` |
| `DelayedCreatesDoNotMakeAnEmptiedBucketCountAgain` | Both other buckets are cut off. It also checks a reader. | One intact bucket now suffices. | Itself; it fails with two mutants |
| `PublishesWithoutAWriteToTheStandardBucket` | **Less strict:** it waits 700 ms before it expects a publish without the standard bucket to stay unresolved. | That is S210. A replaced pool (S27) is noticed within that time, instead of before each commit. | For S77: `PausedLeaderCommitsNothingInAbandonedBuckets`, `FenceWithoutASealStopsAPausedLeader` |
| `EarlierBatchIsNotAcknowledgedAfterTheRepair` | All three buckets reject the batch before the pause. | It would otherwise commit before the repair. | Itself, with the same expectation |
| `RepairEndsTheWaitOfALeader` | The leader cannot reach the third bucket either. | It would not wait otherwise. | Itself |
| `DoesNotCombineCopiesFromBeforeAndAfterADeletion` | Rewritten for three copies and one raised mirror. It expects any outcome but `kChecked`, instead of `kEnded`. | `kUnchecked` waits for the head, which names the checkpoint. | Itself, with two mutants; `PublishAndResolveNeedTheHeadWhileABucketIsDown` |
| `TakeoverKeepsASegmentThatOnlyOneReachableBucketHolds`, three `LostQuorumTest.Repair...` tests, the sealer and the reader of `PausedMachineTest`, and `AnyQuorumGapTest/0` in `tests/repair` | Their segments are converted or written by `two_copy_segments.h`. | | Themselves, with the same expectations |
| `test_parts_survive_their_leader_and_one_bucket` in `tests/e2e` | The standard bucket rejects the segment, instead of a zonal one. | Its successor must still meet a disputed slot. | Itself |
| The fault runs `zonal` and `zonal-fallback` | Only the second remains, as `zonal`. | | Itself |
| The load scenarios `zonal_outage_without_fallback` and `double_zonal_outage_without_fallback` | Removed | | `zonal_outage`, `double_zonal_outage` |
| `deed-sim` | Nodes use only the remaining writer. `--zonal-slots` and the lost quorum of the identity scenario use `two_copy_segments.h` in half of their cases. The former also draws read proofs. | | The mutants of S50 and S77 |
| The mutants `one_mirror_suffices` and `old_mirror_check_counts` | The first became `checkpoint_not_mirrored`. A unit test catches the second. | One mirror suffices for a quorum of three. | |
| The reproductions `zonal_reader_needs_write_access` and `zonal_fallback_fails_read_only_reader` | The first loses the standard copy instead of a zonal one. The control of the second has no failing bucket. | They set the option. | The first is still an open issue. |
