# The collector sealed a leader whose upload took over 60 s

**Found by** a model-run reading of the code, while fixing [the stall report](large_segment_seals_every_leader.md), and shown in the simulator.

**Symptom.** On a link of 200 KB/s, the collector sealed a healthy leader in the middle of a record of 30 MB. A successor with the same link
would have to upload the same record, or the same checkpoint.

**Cause.** Only a new checkpoint or epoch in the head counted as a writer's progress.

**Fix.** While the oldest segment or an object of a checkpoint has been uploading for 10 s and still advances, the writer rewrites its head
unchanged every 10 s. The collector restarts its timeout at such a revision. Others always change the head when they write it, so the format needs no
new field. A collector of 0.3.0 ignores these revisions.

**Cost.** One PUT every 10 s during such an upload, for which the collector's round waits. If the upload delays the node's own small writes
far beyond those of its peers, the node is still degraded, and its log is sealed.

**Test.** `SlowLinkTest.CollectorSealsNoLeaderThatUploadsASegmentOrACheckpoint`.
