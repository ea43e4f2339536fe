# A repair stored a reply that was damaged in transit

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** A readable part of an object without a trailer was corrupt after the repair.

**Cause.** The repair read the object without any check, and wrote it back with a trailer.

**Fix.** It requires two consecutive equal replies. No checksum covers the bytes that no part uses, so verifying the extents would
need every namespace.

**Cost.** Such an object is read twice.

**Test.** `TrailerIsNotAppendedToAReplyThatWasDamagedInTransit` in `tests/repair/lost_data_test.cc`.
