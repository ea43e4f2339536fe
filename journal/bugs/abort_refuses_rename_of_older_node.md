# After the upgrade, an abort answers `refused` for a rename that 0.3.0 committed (open)

**Found by** the model-run test of the id and restore fixes of 2027-01-08, on commit 8cb347e.

**How it shows.** A node of 0.3.0 commits a rename from `table` to `detached`, and all nodes are replaced. An abort in `table` answers `refused`, and so does every later wait there.
The test also saw this for a rename through a node of 0.4 while nodes of 0.3.0 led a split `table`, after an abort through 0.3.0.

**Cause.** Version 0.3.0 logs no [claim](operation_id_reused_in_other_namespace.md), so nothing in `table` names the home, and `FindOtherHome` takes the abort as the outcome.
As a leader, 0.3.0 stores a claim without its home. Version 0.3.0 gave the same answer, but its manual required the home.

**State.** No fix was tried yet. The upgrade steps now say to wait and abort only in the home for every id from before the end of the upgrade. That avoids the wrong answer, but does not fix it.

**Test.** `tests/reproductions/abort_refuses_rename_of_older_node.py`, which is expected to fail. It needs the programs of 0.3.0, so CI does not run it.
