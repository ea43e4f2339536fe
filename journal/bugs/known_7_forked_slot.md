# No command ended the state that a restored process can leave

**Found by** the simulator, before 0.3.0; the manual stated it as a limit.

**Symptom.** If the process died before it had withdrawn its version of a slot, all loads of the log failed, and so did fsck and
the repair.

**Cause.** The error is transient, so the repair never saw it as damage. Its own reader did not compare the versions.

**Fix.** A repair takes that error for an unreadable log. It lists the slots from the fork to the end as lost, and ignores
checkpoints beyond the fork. `--discard-lost` then rebuilds the namespaces and retires the log. A segment that does not follow its
predecessor (S6) ends the salvage in the same way.

**Rejected.** No object shows which version was acknowledged. Applying both could bind a name or a version twice.

**Cost.** The acknowledged version is lost too, with the rest of the log's tail. `max_repeated_bytes` 0 would prevent the state,
at the cost of tail latency.

**Test.** `DiscardsBothVersionsOfASlotOfARestoredProcess` in `tests/repair/lost_records_test.cc`.
