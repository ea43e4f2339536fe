# A lost release request got a healthy leader sealed

**Found by** the test `FailoverTest.BothHalvesOfAPartitionCommitWithoutASeal`, in the changes that followed S78.

**How it showed.** In 2 of 200 seeds, a leader whose log advanced was sealed 6 s after a request for a release.

**Cause.** When a writer names a checkpoint, it removes the requests for terms that it does not lead. That includes a term
that it has bound but not adopted yet, and S78 put a write of the marker between those steps. The requester never wrote its
request again. My first guess, that the log stood still during that write, was wrong in both seeds.

**Fix.** The requester repeats a request if the log advances and has neither that request nor the release. It restarts no
timeout, so a writer that never adopts the term is still sealed. With this fix alone, both tests of a partition passed
200 seeds each. [The writer keeps such requests too](checkpoint_drops_release_request.md), but not for a binding that is
applied late, and not if it runs 0.3.0.

**Cost.** One more write of the head for each lost request.

**Test.** `ReleaseRequestTest.RequestThatACheckpointHasRemovedIsRepeated`.
