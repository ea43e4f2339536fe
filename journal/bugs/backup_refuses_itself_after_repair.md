# A repaired backup could never be updated

**Found by** the model-run `backup` test, on 0.3.0.

**Symptom.** After a repair had discarded the part `claim`, every run refused the destination as no backup.

**Cause.** The claim had a file that nothing read, and whose loss removed it. No other evidence was accepted.

**Fix.** The claim has no file. If it is lost with its record, `--adopt` accepts a destination whose parts all have a backup's
owner. That needs the option, since dropping the claim is also how a recovered pool ends its role.

**Cost.** None.

**Test.** `test_backup_without_its_claim_can_be_adopted` in `tests/e2e/test_backup.py`.
