# A revoked token kept working

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** It still dropped a table after a reload in which another file was invalid, and through a body that it sent
after the revocation.

**Cause.** A reload was all or nothing, and a handler used the scope that the head of its request had found.

**Fix.** An invalid file keeps only its own credentials. Each handler looks the token up again after it has read a body.

**Not covered.** The gateway checks a key once, with the signed head of a request.

**Test.** `test_invalid_file_prevents_no_revocation_in_another` in `tests/e2e/test_client_limits.py`.
`test_body_that_follows_a_revocation_is_denied` has the other case. The reproduction is
`tests/reproductions/known_18_revoked_token_keeps_working.py`.
