# fsck named an intact marker instead of a rolled-back head

**Found by** damage seed 5020245, in a model-run search.

**Symptom.** A node woke an unloaded table, named its first checkpoint and removed the snapshot from the marker. Its head was rolled back before it
had pruned the binding. fsck reported that the marker lacked its snapshot. The repair was correct.

**Cause.** The loader blamed the marker for every missing snapshot, although a marker with a later term proves a named checkpoint (S36).

**Fix.** The error names the head of that term's log.

**Test.** `LostRecordsTest.NamesAHeadThatIsRolledBackBehindTheMarker`.
