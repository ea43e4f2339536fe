# `deed fsck` wrote without the check of the store

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** Only the operator's machine had a proxy that dropped `If-Match`. The pin of `deed fsck` replaced `gc/state` with an
older revision, and the healthy node stopped.

**Cause.** `OpenPool` skips S28 for a read-only node. But an `Admin` writes through one for fsck, pauses and the zonal commands,
and any reader may write a disputed zonal slot.

**Fix.** The attempt layer enforces the rule, so no caller can forget it. In a read-only process, each write outside `probe/`
follows a check from the last minute, and fails with its error. fsck then runs without a pin, as it does without write access.
A check in `Admin::Open` was rejected: it would miss the zonal reader, and make every status command write.

**Cost.** These commands take six more round trips. A dry run of a repair now writes and deletes probe keys before its pin, so the
damage scenario permits that, as it did for a repair.

**Test.** `test_operator_command_writes_nothing_through_an_unsafe_proxy` in `tests/stores/test_store_behaviors.py`.
