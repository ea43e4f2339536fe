# One operation id committed two operations with a common namespace

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** The id of a publish in `events` also committed a rename from `events` to `detached`, instead of giving 422. An abort of that rename in `events` answered `refused`.

**Cause.** Only the home, the least mutated namespace, had a receipt.

**Fix (S48).** Before a transaction is sent to its home, its node logs a [claim](known_9_reused_id_commits_twice.md) in each other namespace that it mutates. The claim names the home.
A wait or an abort that finds it continues there. A claim that finds an abort aborts the operation in its home, so `refused` is true wherever it was answered. If the id is below the
horizon of such a namespace, its abort may have expired. The operation is then not executed, but a receipt in its home still answers it.

**Rejected.** Writing the receipts with the transaction's intents would save a write, but an intent would have to lock the id in a shard that has none of its names, and leaders of 0.3.0 would ignore that lock.

**Cost.** One more store write for each transaction across namespaces. In the load simulator, `cross_table_renames` has a p99 of 537 instead of 372 ms, and misses its target of 500.
A node of 0.3.0 reports a claim as `refused`, also for a wait, and [logs none itself](abort_refuses_rename_of_older_node.md), so ask the home for every id from before the end of the upgrade.
Two uses without a common namespace are [still undetected](operation_id_reused_in_unrelated_namespace.md).

**Tests.** `IdClaimTest.AnyMutatedNamespaceReportsTheOutcome`, `AnAbortInAnyMutatedNamespaceRefusesTheOperation` and `OperationsWithACommonNamespaceCannotShareAnId`.
