# Python tried each silently dropped connection in turn

**Found by** a model-run test of 2027-01-08, on commit 6958471.

**How it showed.** After a NAT gateway had dropped four idle connections, a publish to a healthy node was `Unresolved` after 32 s.

**Cause.** Each try took the next idle connection, and waited 12 s on it.

**Fix.** A timeout closes all idle connections to that node. The first try still waits.

**Test.** `test_timeout_closes_the_idle_connections` in `tests/python_client/test_client_recovery.py`.
