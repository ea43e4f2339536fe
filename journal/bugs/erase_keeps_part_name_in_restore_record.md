# An erasure kept a part name in the record of a restore

**Found by** a model-run triage of 0.4.0.

**How it showed.** A restore was abandoned, and its source and target were dropped and erased. One part name remained in `.deed-restore`, in the pool and its backup.

**Cause.** The record stored the last processed name as an attribute.

**Fix.** Runs store digests of names and prefixes, and backups omit the namespace. A record that 0.4.0 has stored keeps its name until `.deed-restore` is dropped.
[restore-progress.md](../restore-progress.md) has the design, the rejected options and the costs.

**Tests.** `RestoreTest.RecordHasNeitherNamesNorPrefixes`.
