# A backup kept the properties of an erased table in its assembly

**Found by** the model-run tester `final_operator`. No release has it.

**How it showed.** A small node on the backup made an update replace a table by an exchange. After the table's deletion, further runs and an erasure, a namespace under `.deed-backup/` still had the attributes of its properties.

**Cause.** The [transfer that replaces a refused snapshot](backup_refusal_of_snapshot_divides_update.md) leaves the table's properties in the assembly, and the end of a run dropped only its parts.

**Fix.** `Destination::RemoveAssembledStates` also clears those attributes, at the end of each run and of a recovery.

**Cost.** Each run reads the properties of each assembly.

**Tests.** The script, and `test_exchange_leaves_no_attributes_in_the_assembly`.
