# After two lost zonal buckets, a repair did not list the end of a log with a gap

**Found by** the model-run `review_c` review, from reading.

**Symptom.** If the third bucket lacked an earlier slot, only that slot was listed. The slot after the last segment was sealed as
if it had been empty.

**Cause.** The first empty slot counted as the end that may be lost.

**Fix.** Only empty slots after the last listed one count.

**Cost.** One listing for each such log.

**Test.** `RepairListsTheLostEndAfterAnEarlierGap` in `tests/node/zonal_test.cc`.
