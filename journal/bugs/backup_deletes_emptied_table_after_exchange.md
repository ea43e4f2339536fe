# A backup deleted an emptied table after it had replaced it by an exchange

**Found by** the model-run tester test-uploads.

**How it showed.** The recovered pool refused inserts into a table that the source had only emptied. Every run also rewrote its properties.

**Cause.** The [exchange](backup_refusal_of_snapshot_divides_update.md) gives a table empty properties. The plan took their absence in the source for a deletion.

**Fix.** If the source has no properties, empty ones in the backup count as none. The deletion is then read from the source itself.

**Test.** `test_update_exceeds_the_snapshot_memory_of_its_leader`.
