# A repair succeeded while a renamed lost part remained

**Found by** the model-run `repair` test, on 0.3.0.

**Symptom.** Exit code 0, while fsck still reported `missing_object`.

**Cause.** The removal ignored a missing name, and no check followed.

**Fix.** A check follows the removals, and also reads the bytes in the objects that were damaged. Up to four rounds remove what it
finds. The rest is a remaining problem, which gives exit code 1. So is a truncated zonal slot, which the repair used to omit
although it cannot repair it.

**Cost.** A discard takes one more fsck, without the verification of other data.

**Test.** `RemovesALostPartThatIsRenamedAfterTheCheck` in `tests/repair/lost_data_test.cc`.
