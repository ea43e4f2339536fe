# A leader took its own large upload for a slow path to the store

**Found by** `SlowLinkTest.LeaderIsNotSealedWhileItUploadsALargeSegment`, after the checks of S99 had changed its random stream.

**Symptom.** All nodes had links of 1 MB/s. The leader declared itself degraded during an upload, and had its log sealed.

**Cause.** It compared the first of three concurrent test writes with one write of a witness. That gave a factor of three, of the five that make an outlier.

**Fix.** It makes one write, and adds the other two only after half of the time, so that a lost request still does not count. A link with enough
concurrent uploads can still look like an outlier.
