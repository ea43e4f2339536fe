# A successful repair left its own log unsealed

**Found by** damage seed 2109 of the scenario with paused repairs. The first fix of `repair_binds_term_twice.md` had caused it.

**Symptom.** No collector round committed for about 90 s after the repair.

**Cause.** Closing a log ignores a timeout. The repair's log has no address, so the collector cannot see that its writer has
exited.

**Fix.** The repair seals its log with a new deadline, and fails if it cannot.

**Cost.** None. The log of a killed repair still holds up one round.

**Test.** `RepairThatSucceedsAfterATimeoutLeavesNoOpenLog` in `tests/repair/concurrency_test.cc`.
