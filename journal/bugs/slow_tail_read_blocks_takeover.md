# A log whose tail took over 30 s to read was never taken over

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** A leader crashed with 72 MiB in its tail. On a link of 1.5 MB/s, its successor received that tail 3.2 times in 140 s and
committed nothing.

**Cause.** A run of `LogTail` had a deadline of 30 s. Its concurrent reads shared the link, expired together and were all discarded. The
takeover that owned the tail also ended with the deadline of its last caller.

**Fix.** A run has no deadline. `StoreController::RunWhileProgressing` cancels it once the process has received no byte of any large reply
for 30 s. A takeover does not end while its loader runs. It still rereads the binding every 30 s, so it notices a faster successor.

| Option | Verdict |
|---|---|
| No bound at all | Rejected. During an outage, abandoned takeovers would retry without end, and callers without a deadline would hang. |
| The progress of each read alone | Rejected. A read that waits for a connection or for the link makes none, although the load does. |
| A timeout that doubles | Rejected. It reads the tail up to four times. |
| End the run when no caller waits | Rejected. Callers leave every 30 s, and return after a backoff. |

**Cost.** A load continues after its callers have left. One that keeps failing is retried for as long as other large reads of its
process succeed.

The change reorders events in the load simulator, and seed 1 of `zonal`, `zonal_brownout` and `zonal_outage` now misses its `publish_p99_ms`
(148, 144 and 76 ms), and `zonal` its cost. Later changes let seed 1 meet them again, so they stay `met`. Of seeds 1 to 5 of `zonal`, two miss both before and after the change. In the run of seed 1,
the merge of the logs outlasts the warm-up: receivers refuse moves for lack of spare bandwidth, and two nodes are evacuated without a fault.

**Tests.** `SlowLinkTest.TakeoverFinishesAfterItsCallerHasTimedOut` and `LoadEndsWhileTheStoreFails`. The script now commits after
49 s, with 1.1 times the tail.
