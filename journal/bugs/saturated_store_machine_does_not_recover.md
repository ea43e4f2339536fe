# Takeovers and readers keep a saturated store machine saturated (open)

**Found** in two runs of [the fleet](../fleet-release.md), in which one machine of the emulated store lost five of its eight cores to other tenants. The emulator keeps all objects of a log on one machine.

**How it shows.** That machine went from about 1,000 GETs a second to over 7,000, and then stopped reporting its counters. With 1,000 nodes, about 3% of the calls stalled for the remaining 50 s. No answer was wrong.

**Cause, from the counters.** The logs on that machine became slow. Other nodes began to seal them, and up to 45 readers a second loaded them from the store. Each load reads a whole tail from the same machine, and its hedges open new connections.
A slow machine sends no 503, so no rate limit starts.

**Tried.** [A window for each key range](../request-window.md) ends the multiplication of a log's own requests, and `saturated_store` of `bench/recovery` recovers within 2 s. This script, whose calls include listings, still fails: 45 s after the fault,
918 requests waited, and no call succeeded within 2 s. That was not traced. The probable cause is that readers load logs from the store: each log has its own window of at least 32 for them, and a new window takes the queue's delay as its usual one.

**Test.** The script shows a smaller case: 16 nodes behind a proxy that queues the requests for logs. After a slowdown of 15 s, their own requests keep it saturated for about 75 s, although it has a quarter more capacity than they
usually need. Eight nodes recover after 35 s. The script does not show that its cause is the same. `stalled_store_machine_collapses_fleet` covers a machine that stalls and returns, not one that stays slow.
