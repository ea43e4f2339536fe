# An interrupted erasure ended the undo of later drops

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** `deed gc erase` got SIGINT. A table was then created and dropped. Its drop could not be undone, and its bytes were deleted.

**Cause.** The request stays in `gc/state` for up to an hour, and each new leader of a shard executed it at the shard's current
position. The request did not say which views it was for.

**Fix.** S81. A view stores the `min_epoch` of its log. The erasure first commits a round, so every log has reached that round's
epoch, and its request ends only the views of earlier epochs. A view from before the command has an earlier epoch, and a view from after
the request has none, whenever the process dies.

| Rejected option | Reason |
|---|---|
| Withdraw the request on a signal, or give it a short lease | SIGKILL sends no signal, and the pool clock can stop. |
| Store the last request number that the leader has seen | A leader reads `gc/state` only every 5 s, so a drop just after the kill would have an old number. |
| Read `gc/state` before each drop and view | It adds a store read to each of them. |

**Cost.** An erasure takes one more round. The request of a killed erasure still ends earlier views, and delays unloading, until its
`--max-duration`. Leaders and commands of 0.3.0 keep their behavior.

**Test.** `RetentionTest.AKilledErasureEndsNoLaterDrop`. The simulator now kills an erasure during its faults, and requires that later
views and drops last; the mutant `erasure_ends_later_views` shows that check.
