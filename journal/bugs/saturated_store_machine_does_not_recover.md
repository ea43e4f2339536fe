# Takeovers and readers keep a saturated store machine saturated

**Found** in two runs of [the fleet](../fleet-release.md), in which one machine of the emulated store lost five of its eight cores to other tenants. The emulator keeps all objects of a log on one machine.

**How it shows.** That machine went from about 1,000 GETs a second to over 7,000, and then stopped reporting its counters. With 1,000 nodes, about 3% of the calls stalled for the remaining 50 s. No answer was wrong.

**Cause, from the counters.** The logs on that machine became slow. Other nodes began to seal them, and up to 45 readers a second loaded them from the store. Each load reads a whole tail from the same machine, and its hedges open new connections.
A slow machine sends no 503, so no rate limit starts.

**Fix.** [A window for each key range](../request-window.md) follows the latency, and a copy needs evidence that its request is in no queue. The fleet's case has not run again.

**Test.** The script shows a smaller case: 16 nodes behind a proxy that queues the requests for logs. After a slowdown of 15 s, their own requests kept it saturated for about 75 s, although it has a quarter more capacity than they
usually need. Eight nodes recovered after 35 s. The script does not show that its cause is the same. `stalled_store_machine_collapses_fleet` covers a machine that stalls and returns, not one that stays slow.
