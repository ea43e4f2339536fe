# A table was split after `max_shards` 1 was acknowledged

**Found by** a model-run test of the open leads.

**How it showed.** The limit was set during the flush that precedes a split, and the split went ahead.

**Cause.** The plan was made before that flush.

**Fix.** `RunReshard` checks the limit in the properties that it has read under its locks.

**Test.** `TwoPhasePlanTest.ASplitRespectsALimitThatIsSetDuringItsFlush`.
