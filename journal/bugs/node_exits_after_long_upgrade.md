# A node exited after an upgrade that outlasted its timeout

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** The pool was upgraded, and the node exited with "timeout while opening a log".

**Cause.** Each step of the upgrade had its own deadline, but the start then continued with its original one.

**Fix.** The duration of the upgrade does not count toward the timeout of the start.

**Cost.** None.

**Test.** `UpgradeTest.NodeStartsAfterAnUpgradeThatOutlastsItsTimeout`.
