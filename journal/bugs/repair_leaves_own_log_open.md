# A successful repair left its own log unsealed

**Found by** damage seeds 2109, 1752, 3086 and 4158 of the scenario with paused repairs.

**Symptom.** No collector round committed for about 90 s after the repair.

**Cause.** Closing a log ignores a timeout. And if another process has sealed the repair's log, its node opens the next one, and
closing abandons that after its registration. The repair's logs have no address, so the collector cannot see that their writer has
exited.

**Fix.** The repair waits until its node has an open log, closes it, and seals both logs with new deadlines. It fails if it
cannot. A first fix sealed only the first log, and 3 of 5,000 seeds still failed.

**Cost.** None. The log of a killed repair still holds up one round.

**Test.** `RepairThatSucceedsAfterATimeoutLeavesNoOpenLog` and `RepairWhoseLogIsSealedLeavesNoOpenLog` in
`tests/repair/concurrency_test.cc`.
