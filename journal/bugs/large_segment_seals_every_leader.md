# One large transaction sealed each leader in turn

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** A record of 110 MiB on links of 8 MiB/s stayed `unresolved`, and a healthy log was sealed every 12 s.

**Cause.** A leader reported a stall once its oldest segment had been in flight for 4 s, whatever the progress of that upload.

**Fix.** The report counts from the last progress of that segment. `UploadProgress` follows only the transmission that has advanced
furthest, so retransmissions to a store that rejects each one are no progress. The progress of any segment was rejected as the signal:
new segments would hide one that is stuck. The health monitor still uses the age, so a node whose link is far slower than those
of its peers hands over its namespaces.

**Cost.** Other records wait behind the large one: 15 s in the script. If the store receives a large segment and then fails only that
key, the stall is reported later by the duration of the upload, at most 30 s.

**Tests.** `SlowLinkTest.LeaderIsNotSealedWhileItUploadsALargeSegment` and `LogTest.UploadCountsAsActivityOnlyWhileItAdvances`. The script now
commits after 15 s, without a seal.
