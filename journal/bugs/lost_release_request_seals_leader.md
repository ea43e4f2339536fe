# A lost release request got a healthy leader sealed

**Found by** the test `FailoverTest.BothHalvesOfAPartitionCommitWithoutASeal`, in the changes that followed S78.

**How it showed.** In 2 of 200 seeds, a leader whose log advanced was sealed 6 s after a request for a release.

**Cause.** When a writer names a checkpoint, it removes the requests for terms that it does not lead. That includes a term
that it has bound but not adopted yet, and S78 put a write of the marker between those steps. The requester never wrote its
request again. My first guess, that the log stood still during that write, was wrong in both seeds.

**Fix.** The requester repeats a request if the log advances and has neither that request nor the release. It restarts no
timeout, so a writer that never adopts the term is still sealed. Keeping such requests at the writer was rejected, since it
cannot tell them from outdated ones without reading the binding. Both tests of a partition then passed 200 seeds each.

**Cost.** One more write of the head for each lost request.

**Test.** `ReleaseRequestTest.RequestThatACheckpointHasRemovedIsRepeated`.
