# Two overlapping backups both failed

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** With a slow destination, the later run failed on a version mismatch and the earlier one on its fence, in 5 of 9
trials.

**Cause.** Both runs wrote one `.unverified` name, and the superseded run kept copying.

**Fix.** That name has the version of the run's claim, and a verified copy of the other run is accepted. A run checks its claim
every 2 s while it copies. The loser of a race for the claim tries again.

**Cost.** One resolve every 2 s.

**Test.** `test_superseded_run_stops_copying` in `tests/e2e/test_backup.py`. The race itself needs
`tests/reproductions/overlapping_backups_both_fail.py`.
