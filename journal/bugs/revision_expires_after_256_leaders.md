# Revisions expired after 256 changes of leader

**Found by** the model-run `test_history` test of 2027-01-08, on commit 6958471.

**How it showed.** After 260 `deed publish` commands in a pool without a server, `deed ls --revision` and `deed restore --before` were `expired` within 16 s.

**Cause.** `Lineage` kept 256 logs, and `ChangeIndex` 1,024 blocks, whatever their age. Each command leads the table in a new log.

**Fix.** The lineage drops a log beyond the latest 256 only when its positions are older than the retention period. A new leader does that too, since a command ends before its periodic
maintenance. Both keep a bound of 65,536, which is over 130 takeovers a second for the default period.

**Cost.** A checkpoint has up to about 70 bytes for each recent takeover.

**Test.** `LineageTest.ForgetsALogOnlyAfterTheRetentionPeriod`.
