# Unresolved Python commits filled a node's staged uploads

**Found by** the model-run `test_clients` test of 2027-01-09, on commit 5481c55. It was a regression of [another fix](python_commit_never_finishes_on_slow_link.md).

**How it showed.** During 42 s of a slow link or of an outage of the store, 18 commits ended `Unresolved`. Afterwards the node answered further commits with `overloaded`.

**Cause.** A transaction outlasts `timeout_ms` while its uploads make progress, so the client's socket timed out before the node answered. The client released
the uploads of an unanswered try only after a final outcome, so they stayed for their idle hour.

**Fix.** `Client.commit` also releases them when it returns `Unresolved`. A transaction that the node has received keeps its uploads and can still commit.

**Rejected.** A release by the node when its client has left would refuse the retry of an HTTP client with the same `upload_id` for good (TX9).

**Cost.** A try that arrives after the call has ended is refused with `upload_lost`. If the node is unresponsive, the exit of the process waits for one try's timeout.

**Test.** `test_unresolved_call_leaves_no_upload_staged` in `tests/python_client/test_client_recovery.py`, and the script of this name.
