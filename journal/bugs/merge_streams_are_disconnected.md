# The idle downloads of a merge were reset as slow clients

**How it showed.** A merge keeps one download open for each column of each part, and reads 1 MiB from each in turn. The node reset some of them.

**Cause.** Each download held the batch of 4 MiB that it was sending, and at least one more. 200 of them exceed the budget, and a reset was the only way to free that memory.

**Fix.** File bytes can be read again. So a write discards its unsent bytes once the socket has been full for 1 s, or after a lag of 50 ms in a shortage, and the
stream rewinds to the first of them. It resumes with a batch of 256 KiB, doubles that, and reads ahead only at the full size. Without this ramp, a slow client with a small
socket buffer would cost a read of 4 MiB for each few kilobytes.

**Result.** The reproduction's 200 downloads of 16 MiB took 12 s with no reset, and 11 s one after another. That is one run each, at a load average of about 40.

**Not covered.** The output of the tar writer cannot be repeated, so an idle archive keeps two batches, and can be reset. So does a library stream whose sink blocks, which is never reset.

**Tests.** `tests/e2e/test_idle_downloads.py`, and `ReadStreamTest.RewindFreesAllBatchesAndResumesWithSmallOnes`.
