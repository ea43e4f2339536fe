# Every update of a backup failed if 1,000 kept parts exceeded the limit of clones

**Found by** the model-run tester test-uploads.

**How it showed.** With a leader of 256 MiB, each run failed with "the copied manifests exceed the limit".

**Cause.** The clones that [replace a refused snapshot](backup_refusal_of_snapshot_divides_update.md) were batched by their number alone.

**Fix.** A batch also ends at 4 MiB of manifests. That costs one resolve for each kept part.

**Test.** `test_kept_parts_exceed_the_clones_of_one_transaction`.
