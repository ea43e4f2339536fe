# A repair sealed over lost segments that only one mirror showed

**Found by** `deed-sim --damage` seeds 920002899, 920006766, 920017403, 920027539 and 920028304 on 5868c0e5: "S97: the repair lists no loss", and "S31: the repair failed".

**Symptom.** All three zonal buckets had lost the last segments of a log, and calls failed with `corrupt`. The repair then rebuilt the table without those segments, and listed no loss.
In seeds 920006766 and 920028304, it failed instead. In the first of them, it had sealed the log at the first lost slot.

**Cause.** The cause was in the product. The leader had crashed while it raised the positions in its mirrors, so only one of them was beyond the first lost slot: they had 16, 16 and 17 in the first seed,
and 8, 8 and 9 in the second. Each read took the greatest position of the two fastest mirrors. A load or the repair's trace therefore saw the loss, while the survey, from which the repair takes
the end of the log, did not. The load had failed before it asked the witnesses (S134), so the head had no position either.

**Fix.** The survey waits up to 1 s for the third mirror. All five seeds have one mirror ahead of the others, and pass on 5868c0e5 with this change.

**Rejected.** If every load waited for three mirrors, a bucket that is down would delay each takeover. A reader cannot store the position in the head, since fsck and a dry run must not write.

**What remains.** Evidence in a mirror that the repair cannot reach does not count, like a witness that it cannot reach.

**Test.** `FallbackGapTest.RepairListsALostEndThatOnlyTheSlowestMirrorShows`, in which the repair lists no loss without the fix.
