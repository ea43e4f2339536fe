# A refused snapshot left the backup divided

**Found by** the model-run tester leads.

**How it showed.** A node with `--memory-limit 256MiB` refused the snapshot that switches a large table, after the update's first transaction had committed. A moved part was in no table, and `deed recover` failed.

**Cause.** A snapshot needs memory for all manifests, and the update had no other way to commit.

**Fix.** `CommitSwitchMutations` replaces a refused snapshot with an exchange or a rename, which passes the parts by reference. It works from the stored transaction, so it also completes the updates of 0.5.0.
The namespaces of import markers cannot be transferred, and are copied in place under an enabled transaction. The copy of the kept parts into the assembly falls back to clones.

**Rejected options.** An exchange for every large table would give all of them properties, and cannot require that the table has only the backup's parts. Copying a table in place would show readers a mixed state.

**Cost.** In the case that failed before, a table without properties gets empty ones.

**Tests.** `test_update_exceeds_the_snapshot_memory_of_its_leader`. The simulator's `--backup` limits the memory of snapshots in 30% of its seeds.
