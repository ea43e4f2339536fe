# fsck skipped recent uploads, and a resumed run missed a stopped collector

**Found by** reading the manual's limits and the code of 0.3.0.

**Symptom.** fsck found no problem although a part that it had counted lacked its blob, or although the collector had stopped.

**Cause.** It skipped the packs and blobs of rounds after its pin, to save reads. A resumed run took the collector's state from
its checkpoint.

**Fix.** It reads the trailer of each reachable object that its listing has missed. A resumed run reads the stop reason again.

**Limit.** The list of open holds is still taken from the checkpoints. It is compared with the index, but only the writer's memory
knows which uploads are open. A node's block cache hides damage from readers, which get the right bytes; fsck does not use it.

**Cost.** One read for each object that is uploaded during the check.

**Test.** `FindsALostBlobOfARoundAfterThePin` in `tests/repair/lost_data_test.cc`, and
`ResumedCheckReportsACollectorThatHasStoppedSinceItsCheckpoint` in `tests/gc/fsck_test.cc`.
