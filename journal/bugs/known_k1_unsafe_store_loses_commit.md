# A seal without its condition replaced an acknowledged segment

**Found by** the model-run tester `stores`. `store_turns_unsafe_during_takeover` shows the other order of the same race.

**Symptom.** A proxy began to drop `If-None-Match` after the sealer's check of the store. The seal replaced a segment that the old leader had just acknowledged.

**Cause.** The leader read its head beside the write, and the sealer walked the log beside its fence. So each could miss the other's write.

**Fix.** The leader reads its head [after the write](paused_restored_leader_reuses_collected_slot.md), and the sealer walks after the fence (S131). One of them now sees the other, without
any condition on the slot. [Other losses](known_4_store_turns_unsafe.md) on an unsafe store remain.

**Cost.** The walk of a takeover no longer overlaps its fence.

**Tests.** `SealKeepsAConcurrentSegmentIfTheStoreTurnsUnsafeAfterItsCheck` and `SegmentThatReplacesASealIsNotAcknowledged` in `tests/log/log_test.cc`, and the mutant `seal_walks_before_fence`.
