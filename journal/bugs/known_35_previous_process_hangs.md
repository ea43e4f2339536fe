# A process of 0.2 that survives the upgrade does not exit (open)

**Found by** the upgrade test of 0.3.0, a model-run test.

**How it shows.** A process of 0.2 that was paused or cut off during the upgrade keeps running. Its writes get 504, and its reads 503.

**Cause.** Release 0.2 logs the unsupported format, and tries to open a log again.

**No fix.** That loop is in the released program. Newer nodes fence it, so it commits and deletes nothing, but they cannot change what it does next.

**Test.** `test_resumed_process_exits` in `tests/upgrade/test_upgrade.py`, which is expected to fail.
