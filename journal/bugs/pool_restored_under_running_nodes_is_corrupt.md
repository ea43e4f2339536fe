# A pool that is restored under running nodes reports `corrupt`

**Found by** a report without a script. In a simulation with three nodes and a writing client, 12 of 12 restores left problems for `deed fsck`.

**Cause.** The nodes stop within seconds (S27), but their last writes follow the restore. A segment without its head looks like a damaged log, and stops no read. A binding
to such a log makes its table fail with `corrupt`, which happened in 3 of those runs. No later write was acknowledged, and no answer was wrong.

**Why no fix exists.** A PUT that is in flight can land after the restore, and the store has no condition on another key. Its result is the
same as the loss of that log, which must be reported. Reading the own head before each binding would only narrow the window, for one more round trip in every takeover.

**Recovery.** The manual requires stopped nodes for a restore. It now says to restore the copy again if any ran. `deed repair --discard-lost` also
keeps the tables of the copy, but applies the unanswered operations in those last segments.

**Test.** `tests/repair/restored_pool_test.cc`.
