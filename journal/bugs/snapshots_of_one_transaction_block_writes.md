# A transaction with two snapshots blocked the writes of their sources

**Found by** the model-run tester `leads`, on version 0.5.0.

**How it showed.** Beside a transaction that snapshots two tables of 150,000 parts, an insert into a source took about 4 s. With one snapshot in each transaction, it took 0.2 s.

**Cause.** To read all sources at one instant (S100), the transaction kept them locked while their parts were read, planned and staged.

**Fix.** If all sources are snapshots of namespaces that the transaction does not mutate, any common instant of the call suffices. The home loads their states from the store until two rounds show the same positions and no intent.
If the first two rounds differ, it locks the sources for the further ones. It reads their runs after it has released the locks. The script's slowest insert takes 0.3 s.

**Rejected.** A view of each source would cost two more store writes each, and would count toward the limit of views.

**Cost.** At least one more read of each source's log.

**What remains** (`snapshot_beside_other_source_blocks_writes`). The sources stay locked until the commit if one of them is split, or if the transaction also clones, requires, removes or changes the properties of anything, since such a source is read at the commit.

**Tests.** `SnapshotSourceTest`, and `snapshot_tables` in `model/copy_sources.pml`.
