# An abandoned mutation reported an id that it had not used

**Found by** the model-run `review_e` test of 2027-01-08, on commit 7a91410. The fix of
[abandoned_waits_hold_all_connections](abandoned_waits_hold_all_connections.md) had caused it.

**How it showed.** A client half-closed its socket during a store outage, and got 503 with an id whose abort said `refused`. The
part committed.

**Cause.** The router cancelled the commit just before its own timeout, and answered with the request's default id.

**Fix.** A cancelled mutation gets no response, and it is cancelled only 5 s after the default timeout.

**Test.** `test_abandoned_mutation_gets_no_response` in `tests/e2e/test_client_limits.py`. The reproduction is
`tests/reproductions/half_closed_mutation_reports_wrong_id.py`.
