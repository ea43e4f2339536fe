# A repair rebuilt a rolled-back head at the same old checkpoint

**Found by** damage seed 72011268 and seed 71032096, on 0.3.0.

**Symptom.** The repair failed, and the collector stayed stopped.

**Cause.** The collector had sealed the log with the outdated head, and the repair took the checkpoint in the cut for final.

**Fix.** It uses the later checkpoints if there are more than a writer leaves unnamed. The rebuilt index then cuts the log at that
checkpoint, and the collector seals it again. Keeping the old entry would have made the named checkpoint garbage.

**Cost.** None.

**Test.** `RebuildsAHeadWhoseRollbackTheCollectorHasSealed` in `tests/repair/lost_records_test.cc`.
