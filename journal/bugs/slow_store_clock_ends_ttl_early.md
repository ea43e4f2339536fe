# A slow store clock ended a TTL early

**Found by** the model-run tester `stores`, on version 0.5.0.

**How it showed.** The store's clock was 10 minutes behind when a node started. At its correction, a marker with a TTL of 5 minutes was removed, and admitted a duplicate. A store clock that was ahead extended TTLs instead.

**Cause.** The present came from the slower of two clocks, but the expiry time came from `commit_time_ms`, which follows only one of them.

**Fix.** S143. The leader that binds a part stores `ttl_delay_ms`, so that the TTL counts from an upper bound of both clocks. That bound is 1 to 2 s ahead even with right clocks, and further with a fast one.
So the leader also runs a timer on the raw monotonic clock (`TtlTimers`), and the part ends by whichever passes first. A successor starts timers for the resident parts whose TTL seems to start in the future.

| Rejected option | Reason |
|---|---|
| Only the upper bound | A node whose clock is an hour ahead would extend each of its TTLs by an hour. |
| Storing both times, and comparing each with its own clock | The runs and the index would need two orders, and a successor would still wait for the error of its predecessor's clock. |

**Cost.** A part with a TTL has about 3 more bytes. The timers of a node take up to 8 MiB, which is about 30,000 parts. A part without a timer, as after a takeover, ends 1 to 3 s late, and later by the error of a wrong clock.
Parts that an earlier release has bound keep their expiry times.

**Tests.** `WrongClockTtlTest` in `tests/node/ttl_test.cc`, the clock faults of `deed-sim --engine`, and the mutant `ttl_counts_from_commit_time`.
