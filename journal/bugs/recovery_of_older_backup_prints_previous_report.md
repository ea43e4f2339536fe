# `deed recover` prints the wrong report for an interrupted backup of 0.4.0

**Found by** the model-run tester leads.

**How it showed.** The report stated 10,002 parts, and the pool had 2.

**Cause.** Version 0.4 stores no report with its pending transactions, and the recovery fell back to that of the previous run.

**Fix.** Before it commits such transactions, it stores a report that says that the instants are unknown. The script accepts exactly that report.

**Cost.** One more commit for an update of several transactions.

**Test.** `test_recovery_of_an_update_without_a_report_omits_the_previous_one`.
