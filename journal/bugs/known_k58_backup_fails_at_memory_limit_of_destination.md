# A large update failed at the memory limit of the backup's node

**Found by** the model-run tester backups. Every run failed with "the snapshot needs more memory".

The cause, the fix and the tests are those of [backup_refusal_of_snapshot_divides_update](backup_refusal_of_snapshot_divides_update.md).
