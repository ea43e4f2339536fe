# A backup of many small parts failed on a slow link

**Found by** a model-run test of backups. An import had the same bug.

**Symptom.** With 1,000 parts of 16 KB and an uplink of 400 KB/s, the backup exited with 1 after 538 s, and had copied nothing.

**Causes.** The PUT of a segment of up to 256 KiB tracked no progress. Up to 64 of them shared the link, were hedged, reached their timeout of 10 s together, and started over. That
can stop the log of any node. And the window of `PartPipeline` was at least 4 MiB, which a slow link does not carry within the timeout of a commit.

**Fix.** The PUT of every segment and checkpoint tracks its progress, [as reads of segments do](small_segments_block_slow_takeover.md). The window starts at 64 KiB, and can shrink to that.
The script now finishes in 81 s, and in 98 s with only the first change. At 100 KB/s, 400 parts take 169 s.

**Cost.** A command needs up to six more rounds of jobs to reach its full concurrency. A small segment is hedged 2 s later if its connection stalls in the middle of its body.
Creating a destination still needs one chunk of 8 MiB within `--timeout`.

**Tests.** `LogTest.SmallSegmentsThatShareASlowLinkDoNotTimeOut`, which has no proxy, and `test_commits_of_many_small_parts_finish`.
