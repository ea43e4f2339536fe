# A repair retires a zonal log with a lost end, and lists no loss

**Found by** the model-run tester leads, on 0.5.0.

**Symptom.** Only one zonal mirror showed the lost end of a log. The repair retired the log, and listed no loss.

**Cause.** The trace and the survey read different pairs of mirrors, and the repair took the end of the log from the survey.

**Fix.** The survey [already waits](repair_misses_loss_in_one_mirror.md) for the third mirror, but only for a second. The repair now also uses every lost slot that one of its own loads has reported, whatever the evidence was.

**Test.** `SecondSealDoesNotHideALostEnd` in `tests/repair/move_damage_test.cc`. It has a binding as the evidence that the survey lacks.
