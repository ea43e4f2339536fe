# A busy log stayed blocked after a short outage

**Found by** the load simulator.

**How it showed.** After the store had answered nothing for 5 s, a log with 100 segments a second committed nothing until 10 s after the outage began. Real processes did not
show it: in four runs at a load average of 60 to 95, with outages of 4 to 6 s, commits resumed after 0.6 to 1.5 s. Unlike the simulator, the HTTP client evicts abandoned connections, which may be the reason.

**Cause.** The segments, their checks and their read-backs held all 128 connections until their inactivity timeout.

**Fix.** A log has 256 connections. The full rate returns 0.5 to 1 s after the outage. The simulator now has the separate pool for logs that the S3 client has.

**Failed attempt.** Commit `6982f900` sent no further segment while the oldest was overdue. That cured this case, but raised the p99 after the outage of `store_outage_on_limited_links`
from 499 to 830 ms to 706 to 3,393 ms.

**Test.** The scenario `store_outage_of_busy_log`. With 128 connections in that pool, its full rate returns after 10 s or later.
