# A busy log commits nothing for seconds after a short outage

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** After the store had lost all requests for 1 s beside 60 MB of parts, every table of the node waited for a further 3.2 to 3.4 s.

**Cause.** The lost requests held all 128 connections of the log until their timeout of 3 s.

**Fix.** [A log has 256 connections](short_outage_blocks_busy_log.md). An outage of 1 s no longer fills them: none of 15 publishes after one missed its timeout of 2 s.

**Longer outages.** An outage of 2 s loses about 260 requests, so the script now uses that duration. The table has the seconds until two publishes in a row had committed, in three outages each, at a load average of 40.

| Variant | Outage of 2 s | Outage of 3.5 s |
|---|---|---|
| 256 connections | 2.5 to 2.8 | 1.8 to 2.1 |
| One round of the head every 200 ms while none is answered | 1.8 to 3.7 | 1.7 to 2.2 |
| 512 connections | 1.5 to 2.2 | 1.2 to 1.3 |

Fewer rounds do not help, because most lost requests are the checks, read-backs and copies of about 50 segments. More connections leave most of the delay, and a node could then take all 1,024 descriptors that
its host has by default. Neither variant was kept.

A trace of the proxy showed why. The slots were full after 1.2 s, mostly with reads whose callers still waited, and no request left the node until the first of those timed out. A faster eviction of abandoned connections alone changed nothing.

**Second fix.** While requests of the log wait for a connection, the client also fails a GET that has had no response for 500 ms on a suspect connection. It evicts one connection every 50 ms, and one more after each timely response.
If the store is only slow, it takes the newest such read, which has waited least. Two publishes in a row then took 1.2 to 2.1 s after ten outages of 2 s, and 1 of the 10 first ones missed its timeout of 2 s. Before, all 5 of 5 did.

**Limit.** The budget for overdue copies can still send nothing for up to 2 s after a large segment's copy, which is the probable cause of the slower cases. It protects full links, so it was not changed. The backlog then needs about a second. The script `busy_log_stalls_after_long_outage` shows the remaining delay.

**Tests.** `HttpClientTest.WaitingCallEvictsAnOverdueGetButNoWrite`, and the load scenarios `store_outage_of_busy_log` and `short_store_outage_of_busy_log`. With `--short`, the script has outages of 1 s: 4 of 5 publishes timed out on 0.5.0, and none now.
