# The snapshots of one transaction showed different instants

**Found by** a model-run triage of 0.4.0.

**How it showed.** One transaction took snapshots of two tables, while a writer renamed a part between them. Without any fault, the part was in neither copy in 9 of 60
transactions. Clones of two names, even of one namespace, had the same gap.

**Cause.** The home read each source that another node leads with a request of its own, and without a lock.

**Fix (S100).** If a transaction has several sources and cannot be one record, it locks them all. The parts that it renames, requires or removes count as sources, because they are
read at the commit. Clones of a stated version do not count, so restores lock no source.

| Option | Verdict |
|---|---|
| Lock only if the transaction has a snapshot | Rejected. Two clones can also both find, or both miss, a renamed part. |
| Read all sources twice, and retry if one has changed | Rejected. A busy table would starve the copy. |
| Lock every source | Rejected. A single clone would take three writes instead of one, and gains nothing. |

**Cost.** Such a transaction takes two phases even if it has one target, and needs a leader for each source. A snapshot in it stops the writes of its source until it is resolved.
In a model-run test, snapshots of two tables with 100,000 parts of 40 files each took 12 s instead of 3 s, and blocked a writer for 6.8 s instead of 0.03 s. With 600,000 parts they took
21 to 44 s, and blocked it for 16 s. Locking only to open a view of each source, and copying from those, would avoid that and is untried.

**Tests.** `CopySourceTest`, `model/copy_sources.pml`, and `TransactionOracle`, which now compares these copies with their sources at the commit.
