# Commits with plain ids collapsed on a throttled store

**Found by** the model-run tester `core_records`.

**Symptom.** With 100 PUTs a second, 100 clients with plain ids fell from 480 to 70 commits a second.

**Cause.** A regression of [the id records](operation_id_reused_in_unrelated_namespace.md#a-failed-attempt-id-records), which took one PUT for each operation.

**Fix.** The records are reverted. Sending them as bulk traffic had made it worse.

**Tests.** `test_promises_hold_when_replies_are_lost` failed with them. The script of this name measures the rate.
