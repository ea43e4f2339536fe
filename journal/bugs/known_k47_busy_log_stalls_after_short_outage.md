# A busy log commits nothing for seconds after a short outage (partly fixed)

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** After the store had lost all requests for 1 s beside 60 MB of parts, every table of the node waited for a further 3.2 to 3.4 s.

**Cause.** The lost requests held all 128 connections of the log until their timeout of 3 s.

**Fix.** [A log has 256 connections](short_outage_blocks_busy_log.md). An outage of 1 s no longer fills them: none of 15 publishes after one missed its timeout of 2 s.

**Open.** An outage of 2 s loses about 260 requests, so the script now uses that duration. The table has the seconds until two publishes in a row had committed, in three outages each, at a load average of 40.

| Variant | Outage of 2 s | Outage of 3.5 s |
|---|---|---|
| 256 connections | 2.5 to 2.8 | 1.8 to 2.1 |
| One round of the head every 200 ms while none is answered | 1.8 to 3.7 | 1.7 to 2.2 |
| 512 connections | 1.5 to 2.2 | 1.2 to 1.3 |

Fewer rounds do not help, because most lost requests are the checks, read-backs and copies of about 50 segments. More connections leave most of the delay, and a node could then take all 1,024 descriptors that
its host has by default. Neither variant was kept.

**Test.** The load scenario `store_outage_of_busy_log` covers the fixed part.
