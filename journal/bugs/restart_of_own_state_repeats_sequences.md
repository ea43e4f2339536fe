# A restart of a table's own state repeated the sequences of an unfinished restart

**Found by** the model-run tester `final_core`. Version 0.5.0 has it too.

**How it showed.** Between two requests of a restart from another table, a restart brought back the target's dropped parts. Both bound the same sequences. So did two restarts from one name before and after its exchange.

**Cause.** A restart ignored the range of an unfinished one if either source was the target, or if both sources had one name.

**Fix (S151).** It avoids the range of each unfinished restart of another state, unless both have one source name and no transfer of that namespace follows either state (`MayShareSequences`).

**Cost.** Beside such a run, even an abandoned one, a restart of an earlier state of the target gets an offset, so its parts follow all others. So does that of a second state of one table if a later transfer has moved the table.

**Tests.** The script, and in `RestoredSequenceTest`: `ARestartOfTheOwnStateAvoidsTheRangeOfAnUnfinishedRestart`, `RestartsOfTwoTablesThatHadOneNameRepeatNoSequence` and `RestartsOfTwoStatesOfOneTableKeepTheirSequences`.
