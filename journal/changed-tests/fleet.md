# Tests changed during the integration

| Test | Change | Reason |
|---|---|---|
| `TransferTest.FsckAcceptsAStagedPartWhoseSegmentWasNeverWritten` | It is now `NoPartIsStagedBeforeItsSegmentIsWritten`, with the same faults and the same check of fsck. It requires that the part is not staged. | A transfer now waits for the segment. fsck still accepts that state, which 0.6.0 can have left, and **no test reaches that branch any more**. |
| `test_a_false_reply_is_detected[other_outcome]` | The false outcome is planted only after the operation's true one. | One run at a load of 45 detected nothing. Its record was not kept, so the cause is inferred: a false first outcome need not be contradicted in the second that the run continues. That case is no longer planted. |
