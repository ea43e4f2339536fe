# A repair reported damage that it could have repaired

**Found by** damage seed 5045058, in a model-run search.

**Symptom.** `deed repair --verify-data` listed a missing registration as a remaining problem, and took no action.

**Cause.** Only a segment or a checkpoint shows that a registration is missing, and the log got its first ones after the repair's first
check. The check that verifies the data then found the problem, but only the first one decided whether to repair.

**Fix.** If the first check finds nothing to repair, the data is verified next, and that check decides.

**Limit.** New damage in the check after the actions starts another round, of at most four.

**Test.** `RepairConcurrencyTest.RestoresARegistrationWhoseLogGetsItsFirstSegmentMeanwhile`.
