# `Client.restore` of 1,000 replaced parts failed without any fault

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** After 13 s, the call raised `precondition_failed` for a target that nobody else wrote.

**Cause.** One request copied a whole page, which outlasted the client's try. The retry raced it.

**Fix.** A request replies after the copies that it has started by its stop time, and two requests cannot process one name. See
[restore_through_node_times_out.md](restore_through_node_times_out.md), which also has the cost. The script's restore now takes 26 s.

**Tests.** `RestoreTest.StartsOnlyItsFirstCopiesAfterItsStopTime` and `RestoreTest.ConcurrentRequestsBindEachNameOnce`.
