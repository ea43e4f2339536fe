# Baseline

Commit `83a0739` is the first that does the whole job: publish, merge, rename and read on a running
cluster, with forwarding and takeover. It has no collector. Later versions are measured against it.

`deed bench --nodes 32 --duration 30 --warmup 5 --verify-parts 2000`, and the same with `--faults
brownout`: the reference workload at 4,267 parts/s on the `s3` latency model. One run each, with the
emulator, the nodes and the generator on one 32-core AMD EPYC virtual machine that was also compiling
(load average 24 to 54).

| | Healthy | Brownout |
|---|---|---|
| Parts per second | 4,265 | 4,262 |
| Publish p50 / p99 / p99.9 | 99 / 212 / 259 ms | 206 / 471 / 604 ms |
| Shared table p50 / p99 | 105 / 219 ms | 223 / 483 ms |
| Merge p50 / p99 | 152 / 336 ms | 310 / 723 ms |
| Resolve p50 / p99 | 38 / 141 ms | 74 / 301 ms |
| Store requests / PUTs per part | 0.651 / 0.257 | 0.506 / 0.137 |
| Dollars per million parts, with reads | 1.44 | 0.83 |
| Unresolved operations, violations | 0, 0 | 0, 0 |

A bare PUT on this model has p50 60 ms and p99 200 ms.
