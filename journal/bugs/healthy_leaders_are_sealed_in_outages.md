# Healthy leaders were sealed in some seeds of outages

**Found by** the load simulator and `BrownoutAndOutagesSealNobody`, in builds of 0.5.0. **It no longer occurs**, and its cause was never traced.

| Test | Earlier | Now |
|---|---|---|
| `store_outage_on_limited_links` | A seal in 1 of 15 seeds | None in seeds 1 to 15 |
| `cpu_shortage` | A seal in seed 3 | None in seeds 1 to 15 |
| `BrownoutAndOutagesSealNobody` | 1 of 20 seeds failed | None of seeds 1 to 300 |

Any change of the code gives a seed another run. So the 15 seeds do not exclude the earlier rate, whereas the 300 do.
