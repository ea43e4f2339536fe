# The load simulator

## Problem

Three collapses of the fleet were invisible in `deed-sim`, whose nodes have unlimited CPU and bandwidth. A run of the standard
fleet costs about 60 core-hours, and a shared build machine is too noisy to compare two flush policies. Load control needs an
instrument that shows those collapses in seconds, and gives the same answer twice.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| A second program on the same `sim/world` and `sim/cluster` | Limits in `deed-sim` | That simulator draws tiny timeouts and sizes, and its oracles decode every write. Latency and cost mean something only with default settings and thousands of parts a second. |
| Constant CPU costs, charged where work crosses an injected interface | Charging the measured time of each step | A run replays exactly, on any machine and in any build. The price: it cannot show that code became faster, and it misses work that crosses no interface, such as decoding a large snapshot. |
| `PeerRequestDispatcher` is shared with the TLS server | A model of the queue | The receive livelock of [overload.md](overload.md) was in that code. Its queue has since moved into the node ([admission.md](admission.md)). |
| Payloads are encoded once per size class, and ETags hash only the trailer | Real payloads | A part costs the simulator about 100 us, against 1,200 us on a real node. The profile is flat: the allocator leads with 14%. |
| Most scenarios have 3 to 9 nodes, with the bucket's limits scaled | 300 nodes | The full workload on 300 nodes takes 8 core-seconds per virtual second, and 3.5 GB for 18 s. Two scenarios run 300 nodes at a low rate. |
| Each target is marked `met` or `missed` | Tests that fail until the fix | CI guards what holds, and the misses stay visible. |

## Calibration

The constants in `sim/world/cpu_costs.h` are fitted to the CPU time per part of 0.2.0 at 133 parts/s per node, so the first
CPU figure below is no independent check. The store's latency is the emulator's model. The simulated figures are of seed 1, on
the code before any load control (`2f012a4`). Latencies are p50 / p99 / p99.9 in ms, and costs are per million parts.

| Case | Measured on 0.2.0 | Simulated |
|---|---|---|
| 8 nodes at 133 parts/s: publish | 92 / 189 / 252 | 90 / 183 / 225 |
| Its cost; upload per part; resolve p50 | $1.36; 68 KB; 31 | $1.32; 68 KB; 28 |
| 400 parts/s per log: publish; cost | 99 / 200 / 249; $0.79 | 94 / 190 / 231; $0.77 |
| The same in the brownout | 202 / 419 | 201 / 486 |
| CPU per part at 133; 667 parts/s per node | 1,183; 853 us | 1,133; 961 us |
| 300 nodes at 40,000 parts/s: publish | 99 / 233 to 255 | 92 / 195 / 254 |
| Its cost; packs; resolve p50 | $1.42; 770/s; 65 | $1.41; 734/s; 53 |

So the simulator is 3 to 5% optimistic at p99 on a few nodes, and about 20% on the fleet. It gives each node its own core, where
the fleet has ten nodes on eight cores. A target that it meets narrowly is not yet met.

It suggests why the fleet's resolves are slower. With 300 nodes, most resolves are a node's first of that table, and the nodes
read 3,900 bindings a second. On 30 nodes, 100 tables per node instead of one raise the binding reads from 10 to 224 a second,
and the median resolve from 29 to 50 ms.

## The collapses

| Case | Measured on 0.2.0 | Simulated |
|---|---|---|
| A new bucket's limits, 6 nodes: goodput | 3% | 3.5% |
| Its writes and reads, over the limits | 8x and 17x | 16x and 27x |
| The shared table's leader has a ninth (simulated: a tenth) of its CPU, 300 nodes: healthy callers' p99 | 15 s | 12 s |
| A paused leader of 2,000 (simulated: 3,000) tables is replaced after | 34 s or more | 35 s |
| After a burst of 20 s, nodes stay overloaded for | over 100 s | 100 s, when the run ends |
| Lost read replies; a dead claimant; one write a second per key | 10 to 30 s | 10; 11; 22 s |
| A partition between nodes: store requests | 4x | 11x |

Two first versions of scenarios were too easy. On 9 nodes the shared table is too small to saturate a slow leader, so `slow_cpu` has
a p99 of 1.3 s; `slow_cpu_busy_table` has 19 s. Under churn, 18 and 48 nodes kept up with reclamation. With 300, the collector ends 6
rounds instead of 18, and the stored bytes double instead of growing by 5%.

Not reproduced:

- The fleet's run under churn that reclaimed nothing at all.
- The 10 s and more of a DNS outage. The S3 client is not simulated; `stalled_store_path` only holds requests back.
- Memory during a burst. The HTTP server and its budget are not simulated; `max_pending_mib` counts the bodies of running calls.

Two figures flatter the product. `worst_window_capacity_fraction` exceeds 1, probably because merges and reads starve during the burst,
and the capacity includes them. `stored_bytes_ratio` in `throttled_collector` is low only because nothing commits.

## Baseline

Seeds 1 to 5 on `2f012a4`. No run had a safety violation. `inf` means that it did not happen within the run. A scenario takes at
most 10 core-seconds, except `paused_leader_3000_tables`, whose livelock takes 12 to 20.

| Scenario | Metric | Targets | Median | Range |
|---|---|---|---|---|
| `healthy` | `publish_p50_ms` | <= 100; 85 | 89.8 | 89.1 to 90.7 |
|  | `publish_p99_ms` | <= 200; 150 | 185 | 183 to 188 |
|  | `publish_p999_ms` | <= 300; 220 | 231 | 223 to 236 |
|  | `dollars` | <= 0.7 | 1.33 | 1.32 to 1.34 |
|  | `dollars_with_transfer` | <= 1.7 | 1.78 | 1.73 to 1.8 |
|  | `merge_p99_ms` | <= 340 | 299 | 293 to 313 |
|  | `resolve_p99_ms` | <= 160 | 122 | 121 to 126 |
| `brownout` | `publish_p99_ms` | <= 400; 320 | 386 | 374 to 402 |
|  | `seals` | <= 0 | 0 |  |
|  | `leader_moves` | <= 0 | 0 |  |
| `correlated_latency` | `publish_p99_ms` | <= 190 | 216 | 214 to 222 |
| `slow_connections` | `publish_p99_ms` | <= 190 | 187 | 185 to 193 |
| `closed_loop_2` | `publish_p50_ms` | <= 90 | 102 | 93.9 to 105 |
| `closed_loop_8` | `publish_p50_ms` | <= 90 | 101 | 96.2 to 110 |
| `closed_loop_64` | `publish_p50_ms` | <= 90 | 98.1 | 97 to 103 |
| `slow_cpu` | `recovery_s` | <= 3 | inf |  |
|  | `final_affected_p99_ms` | <= 300 | 650 | 455 to 5125 |
| `slow_cpu_busy_table` | `recovery_s` | <= 3 | inf |  |
|  | `final_affected_p99_ms` | <= 300 | 4901 | 749 to 5174 |
| `slow_store_path` | `recovery_s` | <= 3 | inf |  |
|  | `final_affected_p99_ms` | <= 300 | 4519 | 2961 to 5907 |
| `slow_link` | `recovery_s` | <= 3 | inf | 10 to inf |
|  | `final_affected_p99_ms` | <= 300 | 3868 | 879 to 9286 |
| `throttled_bucket` | `goodput_fraction` | >= 0.98 | 0.0416 | 0.0345 to 0.0518 |
|  | `publish_p99_ms` | <= 500 | 21508 | 21348 to 21548 |
|  | `write_limit_ratio` | <= 1.1 | 15.7 | 14.4 to 16.8 |
|  | `read_limit_ratio` | <= 1.1 | 26.7 | 25.7 to 28.6 |
|  | `read_timeouts` | <= 0 | 0 | 0 to 5 |
| `throttled_bucket_1000` | `goodput_fraction` | >= 0.95 | 0.0101 | 0.00938 to 0.0116 |
|  | `publish_p99_ms` | <= 1500 | 22053 | 22007 to 22288 |
| `throttled_collector` | `goodput_fraction` | >= 0.98 | 0.0219 | 0.0174 to 0.0328 |
|  | `stored_bytes_ratio` | <= 1.5 | 1.44 | 1.35 to 1.48 |
|  | `deletion_gap_intervals` | <= 4 | 8.67 | 5.67 to 10 |
| `burst` | `worst_window_capacity_fraction` | >= 0.9 | 1.18 | 1.12 to 1.2 |
|  | `max_pending_mib` | <= 448 | 9.16 | 8.71 to 12.4 |
|  | `recovery_after_backlog_s` | <= 5 | inf | 12.4 to inf |
| `overloaded_table` | `binding_reads_per_s` | <= 5 | 20 | 5 to 27 |
| `killed_leader` | `first_commit_max_s` | <= 1 | 1.11 | 0.969 to 1.16 |
|  | `first_resolve_max_s` | <= 1 | 1.26 | 1.05 to 1.44 |
|  | `binding_reads_per_s` | <= 5 | 8 | 7 to 10 |
| `killed_leader_300_nodes` | `first_commit_max_s` | <= 1 | 1.32 | 1.31 to 1.53 |
|  | `first_resolve_max_s` | <= 1 | 1.5 | 1.49 to 1.62 |
|  | `binding_reads_per_s` | <= 5 | 6 | 6 to 7 |
| `killed_leader_100_tables` | `first_commit_max_s` | <= 1 | 1.09 | 1 to 1.17 |
|  | `first_resolve_max_s` | <= 1 | 1.35 | 1.26 to 1.52 |
| `killed_leader_3000_tables` | `first_commit_max_s` | <= 3 | 5.83 | 5.74 to 5.97 |
|  | `first_resolve_max_s` | <= 3 | 6.05 | 5.91 to 6.19 |
| `paused_leader` | `first_commit_max_s` | <= 1.5 | 1.75 | 1.71 to 1.9 |
|  | `first_resolve_max_s` | <= 1.5 | 1.89 | 1.88 to 2.09 |
|  | `binding_reads_per_s` | <= 5 | 8 | 6 to 9 |
| `paused_leader_100_tables` | `first_commit_max_s` | <= 1.5 | 2.15 | 1.86 to 2.35 |
|  | `first_resolve_max_s` | <= 1.5 | 2.37 | 2.07 to 2.46 |
| `paused_leader_3000_tables` | `first_commit_max_s` | <= 3 | 35.3 | 34.5 to 35.7 |
|  | `first_resolve_max_s` | <= 3 | inf |  |
| `killed_leader_large_table` | `first_commit_max_s` | <= 2 | 1.04 | 0.917 to 1.09 |
|  | `first_resolve_max_s` | <= 2 | 1.18 | 1.14 to 1.27 |
| `lost_zone` | `first_commit_max_s` | <= 2 | 1.15 | 1.09 to 1.16 |
| `rolling_restart` | `worst_window_p99_ms` | <= 300 | 381 | 316 to 417 |
|  | `final_dollars_ratio` | <= 1.1 | 0.897 | 0.887 to 0.917 |
|  | `final_peer_calls_ratio` | <= 1.1 | 1.6 | 1.52 to 1.83 |
| `full_restart` | `full_rate_s` | <= 5 | 0.5 |  |
|  | `first_commit_max_s` | <= 5 | 1.71 | 1.4 to 1.97 |
| `full_restart_requests` | `extra_requests_per_node/control` | <= 1.25 | 1.68 | 1.4 to 2.38 |
| `idle_namespaces` | `led_extra_tables` | <= 0 | 4000 |  |
|  | `baseline_checkpoint_bytes_per_s/control` | <= 1.25 | 1.8 | 1.52 to 2.75 |
|  | `shutdown_s` | <= 2 | 11.2 | 11.1 to 11.4 |
| `lost_read_replies` | `max_latency_s` | <= 5 | 10.1 | 3.03 to 11.2 |
| `stalled_store_path` | `max_latency_s` | <= 8 | 5.67 | 5.63 to 6 |
| `dead_claimant` | `first_resolve_max_s` | <= 3 | 10.5 | 10.1 to 10.6 |
|  | `max_latency_s` | <= 3 | 2.5 | 1.45 to 2.69 |
| `key_write_limit` | `first_commit_max_s` | <= 3 | 21.6 | 19.6 to 21.8 |
|  | `max_latency_s` | <= 3 | 20.8 | 7.29 to 21.4 |
| `partition` | `max_latency_s` | <= 3 | 12.3 | 11.8 to 16.2 |
|  | `drain_s` | <= 3 | 10.9 | 10.8 to 11.8 |
|  | `worst_window_request_ratio` | <= 1.5 | 11.4 | 10.9 to 12 |
| `reclaim_slow_node` | `deletion_gap_intervals` | <= 4 | 1.17 | 1.07 to 1.4 |
| `reclaim_slow_collector` | `deletion_gap_intervals` | <= 4 | 7.57 | 7.1 to 7.63 |
| `reclaim_dead_collector` | `deletion_gap_intervals` | <= 4 | 4.7 | 4.43 to 5.17 |
| `reclaim_failing_checkpoints` | `deletion_gap_intervals` | <= 4 | 7.73 | 7.7 to 8 |
| `reclaim_churn` | `deletion_gap_intervals` | <= 4 | 3.2 | 2.6 to 4 |
|  | `stored_bytes_ratio` | <= 1.5 | 2.03 | 1.9 to 2.15 |
