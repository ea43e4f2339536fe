# A tail of small segments was never taken over on a slow link

**Found by** the model-run test of the erasure and takeover fixes. [The fix for slow tails](slow_tail_read_blocks_takeover.md) covered only large segments.

**Symptom.** A leader crashed with 7 MB in 80 segments. On a link of 400 KB/s, its successor received that tail 12 times in 210 s and committed nothing.

**Cause.** A control read of up to 256 KiB tracked no progress. The up to 64 concurrent reads of a walk filled the link, were hedged, and reached
their fixed timeout together. `DownloadMonitor` saw none of their bytes, so the run was cancelled as stalled after 30 s.

**Fix.** Every read of a segment tracks its progress. A small one delays its hedge only while its body is in transit, so a lost reply is hedged as early as before.
That alone still failed at 100 KB/s, so the read-ahead of a walk also returns to its initial size after a read that took 5 s.
By then it can have sent 64 reads, so a refresh of 600 segments still failed on a simulated link of 120 KB/s. The read-ahead is therefore limited to the segments that arrive in 5 s.

**Cost.** A load that keeps failing is retried for as long as its process reads segments of any size.
A first walk still sends 16 reads, and no simulated link below 60 KB/s was tested.
The real programs were not measured below 100 KB/s.

**Test.** `LogTest.ReadsOfSmallSegmentsCountAsProgress`, `ReadAheadShrinksOnASlowLink` and `ReadAheadDoesNotOutgrowASlowLink`. The script now commits after 28 s, with 1.6 times the tail.
It takes 59 s at 200 KB/s and 134 s at 100 KB/s.
