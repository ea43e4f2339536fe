# A restore of wide parts exceeded `memory-limit`

**Found by** a model-run test on commit a938b7a6.

**How it showed.** The undo of a drop of 400 parts of 2,000 files took a node with a limit of 256 MiB to 601 MiB.

**Cause.** A restore cloned up to 1,000 parts in one transaction, and read 256 of them at once. Binding a name whose drop is not purged yet also logs the dropped part and its retained copy.

**Fix.** A transaction of a restore with several clones is refused once it has read 4 MiB of manifests, on any node, and the restore halves it as before. The first 16 sources set the concurrency of the other reads. The script peaks at 130 to 155 MiB.

**Failed attempt.** [The limit of the home's leader](renames_of_wide_parts_exceed_memory_limit.md) left the peak at 660 MiB. The home was the embedded node of `deed restore`, which had no limit.

**Cost.** A restore of parts with over 4 KB of manifests takes more transactions, and about every second one is a refusal.

**Test.** `SourceManifestTest.RestoreDividesLargeManifestsWithoutALimit`, and `tests/reproductions/restore_of_wide_parts_exceeds_memory_limit.py`.
