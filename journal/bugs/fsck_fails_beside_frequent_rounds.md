# `deed fsck --verify-data` failed on an intact pool beside frequent collector rounds

**Found by** the history checker, a model-run test, with the seeds 6304 and 6309.

**How it showed.** With a `gc-interval` of 0.1 to 0.2 s, fsck exited with 1: "the moves of parts were unreadable in each of 5 tries".

**Cause.** The follower of moves read the root of every round since its previous poll, to find logs that were retired meanwhile. The collector deletes a root two rounds later, which is less than the poll interval of a second.
The verification also ran after the release of the index pin, so the segments that it followed could be deleted too.

**Fix.** The verification holds a pin. During a pin, no round retires a log that had not ended in the pinned cut, so the follower needs no root. It reads the roots only without a pin, as with read-only credentials.

**Cost.** The collector keeps the segments that are written during the verification until it ends, as it already did during the trace.

**Test.** `DelayedFsckTest.VerifiesOnceAlthoughRoundsDeleteTheirRootsMeanwhile`.
