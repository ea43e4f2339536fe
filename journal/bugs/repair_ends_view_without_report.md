# A discard ended open views, and their intact parts were deleted

**Found by** the model-run `review_c` test, on 09bc2f3. The first fix of `known_22_lost_retained_part.md` had caused it.

**Symptom.** The report named one lost part. Five intact parts that only its view retained were deleted.

**Cause.** A view must not list fewer parts for its revision than before, so the repair ended it.

**Fix.** The view gets a position in the repair's log. Its former revision expires, and it retains the same intact parts under the
new one. The same holds after a loss of records.

**Rejected.** Listing the ended view would still delete intact data.

**Cost.** The view's lease restarts.

**Test.** `ViewOfALostPartKeepsItsIntactPartsUnderAnotherRevision` in `tests/repair/lost_data_test.cc`.
