# A restore succeeded although the target kept other attributes

**Found by** the model-run `backup` test of 2027-01-08, on commit 6958471.

**How it showed.** An object was replaced with the same bytes and another `Content-Type`. The restore of the earlier state skipped it, and exited with 0.

**Cause.** `Restorer::CheckTarget` compared only manifest ids, which exclude attributes.

**Fix.** `Restorer::CompareParts` resolves both parts and compares their attributes, unless they are one version. The restore then fails with `precondition_failed`.

**Cost.** A repetition without `keep_existing` resolves the parts that the target has, 1,000 at a time.

**Test.** `RestoreTest.RefusesATargetWithOtherAttributes`.
