# `deed drop` applied its own undo period

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** The servers had an undo period of 7 days. A command led an idle namespace, and its drop could be undone for 24 hours.

**Cause.** The command's embedded node had the default period, and nothing in the store stated the servers'.

**Fix.** S82. `gc/state` holds the greatest undo period of the servers. A node that is no server uses it instead of the default, also if it is
shorter. A program that sets another period keeps its own.

**Cost.** Servers of 0.3.0 state no period, so they do not count.

**Test.** `RetentionTest.ACommandAppliesTheUndoPeriodOfTheServers`.
