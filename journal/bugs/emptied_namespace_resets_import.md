# An emptied namespace resets the progress of its imports

**Found by** a model-run review of commit e178afc.

**How it shows.** All imported parts are renamed to another table. A repetition imports them again, even with `--if-removed skip`.

**Cause.** An import took an empty namespace for a dropped one, and removed its markers.

**Fix.** Only `--restart` removes them. Otherwise a name with a marker fails. It also fails with `--if-removed skip`, which after a drop would report success and leave the table empty.
Names without a marker are still imported, so a staging table whose parts move on needs no flag for new parts.

**Test.** `test_emptied_namespace_keeps_its_record` in `tests/e2e/test_import.py`, and the simulator's backup scenario.
