# `Client.close` deadlocked in a forked child

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** It never returned in up to half of the children.

**Cause.** It took a lock that a thread of the parent had held at the fork.

**Fix.** `close` replaces the inherited lock and connections first, as a request does.

**Test.** `test_child_closes_a_client_whose_lock_was_held_at_the_fork` in `tests/python_client/test_client_recovery.py`. The
reproduction is `tests/reproductions/python_close_deadlocks_after_fork.py`.
