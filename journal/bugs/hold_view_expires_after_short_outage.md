# `hold_view` lost its view in an outage shorter than the lease

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** After an outage from second 18 to 51 of 60, the next renewal came at second 70.

**Cause.** The thread waited a third of the lease also after a failed renewal.

**Fix.** It repeats a failed renewal at once, counts the interval from the start of a call, and bounds each try by a sixth of the
lease.

**Test.** `test_held_view_is_renewed_at_once_after_a_failure` in `tests/python_client/test_client_recovery.py`. The reproduction
is `tests/reproductions/hold_view_expires_after_short_outage.py`.
