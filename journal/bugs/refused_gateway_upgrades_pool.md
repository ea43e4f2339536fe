# A node upgraded its pool before it refused to start

**Found by** a model-run tester, on version 0.5.0.

**Symptom.** `deed node --s3-listen` on an old pool with a short `receipt-retention` exited with an error, but had already fenced the earlier release.

**Cause.** The command checked the retention when it started the gateway, after the node.

**Fix.** The check runs once the pool's settings are read, before the upgrade. A listen address that cannot be bound, which does not depend on the pool, still fails after it.

**Test.** `test_gateway_refuses_a_short_receipt_retention_before_the_upgrade` in tests/e2e/test_stored_format.py.
