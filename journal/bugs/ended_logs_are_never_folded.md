# Busy open logs keep the collector from folding an ended log

**Found by** seed 1400 of the simulator, on commit cf2710f.

**How it showed.** With a small `max_round_entry_count`, the pool never drained.

**Cause.** A round folds the open logs first. If they filled it, it skipped every ended log and stayed partial. A partial round condemns
nothing.

**Fix.** Each round folds its first ended log completely, even if it is full. So a round can exceed its limit by one log; spills still
bound its memory.

**Test.** `ReclamationTest.EndedLogIsFoldedAlthoughOpenLogsFillEveryRound`.
