# The second of two undos into a renamed table got an offset

**Found by** a model-run tester of the fixes of imports and restarts. It was a regression of 8e417062.

**How it showed.** Its old parts followed the newest, without an error.

**Cause.** That of [parallel_restarts_time_out_after_rename](parallel_restarts_time_out_after_rename.md), whose fix also fixes this.

**Limit.** In a target that is another table, two states still count as two tables if a transfer or a refill of the source follows both.

**Tests.** The script.
