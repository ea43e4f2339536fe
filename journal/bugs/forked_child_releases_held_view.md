# A forked child released the view of its parent

**Found by** the model-run `test_clients` test of 2027-01-09, from reading commit 5481c55.

**How it showed.** A process forked inside `hold_view`, and the child left the block, as `sys.exit` does. The parent's view had then ended.

**Cause.** The end of the block released the view in any process.

**Fix.** Only the process that opened the view releases it.

**Test.** `test_child_that_leaves_the_block_keeps_the_view_of_its_parent` in `tests/python_client/test_client_recovery.py`.
