# fsck reported the unwritten segment of a staged part

**How it showed.** At commit 72fb2a99, seed 720711 and seed 720550 of `--transfers` got `missing_object` for a slot of a crashed node's log. The slot held a seal, and the part was
a staged one.

**Cause.** A transfer stages the parts that its source has appended, including inline ones whose segment is still in flight. If that leader crashes, the segment is never written and the
try aborts, since the source's intent follows that segment in its log. Until the target removed the staged part, fsck reported it as damaged. Nothing was lost.

**Fix.** fsck reports no missing segment for a part that a try without a decision has staged. It still reports missing blobs and packs of such a part.

**Test.** `TransferTest.NoPartIsStagedBeforeItsSegmentIsWritten`. Since 0.7.0, a transfer waits for the segment, so only an earlier release leaves this state.
