# A gateway write committed after the revocation of its key

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** A PUT and a DeleteObjects whose bodies arrived 5 s after the reload took effect.

**Cause.** The gateway checked the key only with the head of the request.

**Fix.** `PoolClient` checks the key, its secret and its scope directly before each commit and each abort. Every request is also checked again after its admission.
An operation that was sent before the reload can still commit.

**Test.** `test_gateway_body_that_follows_a_revocation_is_denied` in tests/e2e/test_credential_bounds.py.
