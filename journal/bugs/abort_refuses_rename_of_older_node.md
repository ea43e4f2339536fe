# After the upgrade, an abort answered `refused` for a rename that 0.3.0 committed

**Found by** the model-run test of the id and restore fixes of 2027-01-08, on commit 8cb347e.

**How it showed.** A node of 0.3.0 committed a rename from `table` to `detached`, and all nodes were replaced. An abort in `table` answered `refused`, and so did every later wait there.

**Cause.** Version 0.3.0 logs no [claim](operation_id_reused_in_other_namespace.md), so nothing in `table` names the home.

**Fix (S48).** A member entry states that its process logs claims. The first collector round without another kind of log stores its time, plus an hour for callers' clocks, in
`gc/state`. A new pool stores 0. Before a wait or an abort reports `aborted` for an older id, it asks each namespace that can be the home. A commit there gives 400.

**Rejected.** Answering `committed` would be wrong for a program of 0.3.0 that uses one id in two homes, because a receipt does not list the mutated namespaces.

**Cost.** One read of `gc/state` for each `aborted` answer, except in the gateway. For an older id, also a listing and a lookup in each lesser namespace. If one fails or times out, the
answer is `unresolved`. An upgraded pool whose collector never runs searches for all ids. [Some cases remain](later_older_node_commits_aborted_rename.md).

**Test.** `IdClaimTest.AnAbortDoesNotRefuseACommitOfAVersionWithoutClaims`, and `tests/reproductions/abort_refuses_rename_of_older_node.py` with the programs of 0.3.0.
