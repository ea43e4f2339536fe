# A backup upgraded a foreign pool before it refused it

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** `--to` named a stopped pool of 0.2. The run failed, but the pool had format 3, and its own release could not open it.

**Cause.** The destination was opened with `upgrades_pool`.

**Fix.** That option is off for the destination. No backup has an older format.

**Cost.** None.

**Test.** `tests/reproductions/refused_backup_upgrades_foreign_pool.py`, which needs the programs of 0.2.
