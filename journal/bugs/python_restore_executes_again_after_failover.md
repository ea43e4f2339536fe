# A restore that the Python client had failed over executed twice

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** The client finished an undo on a second node, and merged the parts. The paused first node then executed the abandoned request, and bound the merged sources again.

**Cause.** The client retried a restore like a read, and the node bound whatever the target lacked.

**Fix.** The [record of the restore](repeated_restore_brings_back_merged_parts.md) shows that it has finished. The client sends one `Idempotency-Key` with all requests of a call, so
the abandoned one binds nothing even if the target is empty by then. That page has the rejected options and the cost.

**Test.** `RestoreTest.AbandonedRequestOfAFinishedCallBindsNothing`.
