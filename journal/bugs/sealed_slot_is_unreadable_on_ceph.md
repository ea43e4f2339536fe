# On Ceph, the parts of a sealed slot were unreadable

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** A seal won slot N, and the next segment carried the copy of N (S29). On Ceph RGW, each read of those parts failed
with `the HTTP 416 response ... has no object size`.

**Cause.** The range lies beyond the seal. The reader looks for the copy once it sees that the object is too short, but Ceph's
416 states no size, so the S3 client returned a transient error.

**Fix.** After such a 416, `S3Store::Get` reads the last byte, whose reply has the size. All readers get this, since it is below
`ObjectStore`. If that size does not exclude the range, the object has changed, and the error stays transient. Treating every
416 as "too short" was rejected: callers compare the size with the one in their manifest.

**Cost.** One more GET for each such read on Ceph.

**Test.** `ConformanceTest.ReadsRanges`, which `tests/store/test_conformance.py` now also runs on the emulator's
`--omit-size-in-416`. `S3ResponseTest.UnsatisfiableRangeIsEmptyIfObjectSizeAgrees` had expected the error, and now expects the
second request.
