# A restore with `keep_existing` bound a part beside a merge that the feed did not show

**Cause.** The [first check](restore_beside_merge_duplicates_rows.md) refused a part only if it had evidence of a successor. It had none if the output and the removal were in two transactions,
or if a drop had followed the state and the feed had expired. That entry called both impossible to check. They are impossible to tell from an insert, but the restore can refuse.

**Fix.** The restore now needs a proof that there is no successor, and no longer reads the feed. A part gets no successor while it is absent, so one instant of its absence suffices.

| Proof | Evidence |
|---|---|
| The target had no part that the state lacks | A comparison of two listings. The run stores that revision, so later requests list only their own page of it. |
| A drop removed the part directly after the state, and bound no name | The drop's view, which has the new flag `binds_names` |

Either proof fails once a restore of another state may have bound the same rows. That was a third wrong answer: after a merge and a drop, one could restore the sources into the empty table, and then undo the drop.
A fourth was a second undo of one drop after the table's rename, since the progress belongs to the target's name. Both were found by reading the code.

| Rejected option | Reason |
|---|---|
| Keep the feed, and count only the parts that were bound before the removal | A merge may remove its sources first. |
| Compare only the restored prefix | The output may have any name. |
| Read `binds_names` from the drop's receipt | The undo period may exceed `receipt-retention`. |
| A new option as the override | `restart` already means that merged parts come back. |

**Cost.** The undo of a removal or of a permanent drop beside new inserts needs `restart`, and the changelog says so. A drop that 0.4 made lacks the flag, and is undone as in 0.4.

**Tests.** The script, and these in `tests/node`: `AMergeOfTwoTransactionsIsRecognizedInEitherOrder`, `ADropDoesNotHideAMergeOnceTheFeedHasExpired`, `AnOldDropThatBoundANameIsNotUndoneBesideIt`,
`OnlyADropThatBoundNoNameIsUndoneBesideNewParts`, `ADropIsNotUndoneBesideTheRestoreOfAnotherState`, `ADropIsNotUndoneAgainAfterTheRenameOfItsTable` and
`ACheckOfTheTargetCoversOnlyTheNamesThatWereAbsentThen`. `TwoDropsAreUndoneBesideEachOtherAndNewParts` keeps the ordinary undo working.

## Four gaps of that proof

A second model ran random sequences of merges, drops, transfers and restores on real processes, and found the first three. The fourth was found by reading the code.

| Gap | Fix | Test |
|---|---|---|
| A restore of a prefix without `keep_existing` checked only that prefix. | It needs the same proof. | `APrefixIsNotRestoredBesideAMergeWithAnotherPrefix` |
| Two undos never conflicted, although a restore between their drops had put the same rows into both. | Such an undo counts as any other restore, also toward further undos. | `TwoDropsWithARestoreBetweenThemAreNotBothUndone` |
| The stored check of a target outlasted an exchange. | A transfer ends it. | `TheCheckOfATargetDoesNotOutlastItsExchange` |
| An undo after a rename looked only for undos of its own drop under other names. | It looks for every restore that may have reached the table. | `ADropIsNotUndoneBesideARestoreUnderAnotherName` |

The first try at the fourth refused every undo beside other parts after a transfer. That was simpler, but broke the documented undo of a prefix after a rename.
The second overlooked a copy that an exchange had put in the table's place, which another model found within minutes (`ADropIsNotUndoneBesideACopyThatHasReplacedItsTable`).
