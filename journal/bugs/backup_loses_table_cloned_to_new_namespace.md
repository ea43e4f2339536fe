# A backup lost a table that was copied to a new namespace and dropped

**Found by** the model-run `test_operator` test of 2027-01-09, on commit 5481c55. It was a regression of [another fix](backup_fails_while_tables_are_created.md).

**How it showed.** A backup reopened the view of a table, for example after its leader had restarted. Just before, a client had copied the table into
a new namespace and dropped it. The run exited with 0, and had the table's parts in no namespace.

**Cause.** S85 skipped the next listing of namespaces after the view of an isolated table. But a clone or a snapshot only reads its source, which stays isolated.

**Fix.** Isolation saves the listing only after the first view of a namespace that the previous listing lacked. Such a namespace has received no part
from another, so all its parts are later than `earliest_instant`.

**Rejected.** Ending the isolation at the first removal would also cover those later parts. By the code, temporary tables that are created and dropped
without a pause would then fail every run.

**Cost.** One more listing after each round that reopens a view.

**Test.** `NamespacesAreListedAfterAViewIsOpenedAgain` in `tests/node/pool_views_test.cc`, and the script of this name.
