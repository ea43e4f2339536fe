# A checkpoint dropped the release request for a term that was being bound

**Found by** a model-run repetition of `FailoverTest.BothHalvesOfAPartitionCommitWithoutASeal`, after the fix of
[the rolled-back binding](known_6_rolled_back_binding.md).

**Symptom.** In 2 of 200 seeds, one half of a partition sealed the other's healthy log. In one of them, it also committed too little.

**Cause** (from reading). A node that sees a new binding writes its release request once, and seals the log 6 s later. A checkpoint
removes each request for a term that the log does not serve, which includes one between its binding and its adoption. That window
existed before, and S78 lengthened it by a write.

**Fix.** `Takeover::BindNextTerm` tells the `HeadMonitor` to retain requests for its term until it returns. The test then passed 300
of 300 seeds. The requester also [repeats a lost request](lost_release_request_seals_leader.md). It does not restart its timeout, or a
leader that never releases could postpone its seal for ever.

**Cost.** None.

**Test.** `LogTest.CheckpointKeepsTheReleaseRequestForATermThatIsBeingBound` in `tests/log/log_test.cc`.
