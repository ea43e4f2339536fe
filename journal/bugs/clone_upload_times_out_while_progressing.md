# A clone timed out while its upload made progress

**Found by** the model-run test of clients of 2027-01-09, on commit 5481c55.

**How it showed.** On a link that needed 6 s for an upload, a `clone` with that upload and a timeout of 3 s was `unresolved`. A `put` committed.

**Cause.** [The fix for transactions](python_commit_never_finishes_on_slow_link.md) waited for uploads only if a mutation was a put.

**Fix.** Every HTTP transaction waits for its uploads.

**Test.** `test_upload_finishes[clone]`, and `tests/reproductions/clone_upload_times_out_while_progressing.py`.
