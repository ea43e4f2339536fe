# A failing backup run discarded the stored switch of a half-updated backup

**Found by** the model-run test of the backup and gateway fixes, 2027-01-08.

**How it showed.** An update was killed between its switches, and another writer bound a name that a stored switch needed. The next run failed, but had removed
that switch. After the recovery, a moved part was in no namespace, and `fsck` found nothing.

**Cause.** `CommitPendingSwitch` ignored every refusal, and relied on the run's own plan, which can fail or cover another prefix.

**Fix.** A run discards only a transaction with a [failed guard](stale_pending_switch_empties_backup_table.md). Any other refusal fails the run, and the transaction stays.
Stored removals ignore a missing part, so they can commit once another writer's replacement is removed.

A related gap is closed too: a source that was a backup without its claim skipped the check for pending transactions.

**Cost.** A transaction that can never commit, as after a repair has discarded its staged part, stops backups until the operator removes it. The error says how.

**Test.** `test_refused_pending_switch_is_kept` in `tests/e2e/test_backup.py`, and the script of this name.
