# A repair loses parts of an exchange whose records are lost on both sides

**Open. Found by** seed 20062048 of the simulator, at 49941c5c and at fcde7564. It was not reproduced on real processes.

**How it shows.** All nodes crash just after an exchange of a split table, and six recent segments of two logs are damaged. After a repair with `--discard-lost --divide-transactions`, two parts are in neither table, and have no copy. The repair lists both tables as having lost changes.

**Cause.** The lost segments had all three records that name these parts: their staging and their binding in the target, and their removal from the source. The source's state still had that removal, probably from a checkpoint.
The target had the first of the two records of its intent, so the repair did not count the exchange as divided.

**Failed attempt.** A pending transfer that lacks staged parts was counted as divided. The repair then copied the parts of the one intact removal, but not those two, since it takes copies only from the records of removals. The change was not kept.

**Test.** `KnownBugAnExchangeWithLostRecordsOnBothSidesLosesParts` runs that seed, and is skipped if the seed no longer reaches the bug.

**A related case is fixed:** seed 2096 at 82e3767d. The intents and the decision of the exchange were intact. One shard had lost the resolution of an earlier drop, whose home had lost the removal of its decision. The repair
leaves a drop to the leader, and looked for outdated intents only before it completed the exchange. So readers and the next leader applied the drop to the parts that the exchange had delivered.

`RemoveIntentsBeforeMove` now removes each intent that precedes a completed move, and its transaction counts as divided. Applying the drop first was not chosen, since only a leader's resolution creates its undo. Parts that the
lost resolution had dropped can therefore reappear, as after any lost removal. `ADropWithALostResolutionRemovesNoPartOfALaterExchange` fails without the fix.

**So is seed 1656** at 0f559ee2. The decision of a third exchange was intact, and one table had lost its intent. The repair removed the other table's parts, and copied none, since it had accounted for them when it
replayed an earlier exchange. A departure now revokes that. Only the seed showed it, and it has no test of its own.
