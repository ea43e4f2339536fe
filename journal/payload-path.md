# The path of a payload

## Problem

Merge outputs are half of all bytes, and passed through their leader's log. During a rolling restart, forwarded payloads filled the links, because the
bypass needed a standing delay of 500 ms and exempted payloads up to 32 KiB.

## Design

`SelectPackQueue` keeps payloads inline on spare links. On busy links, merge outputs and payloads above 256 KiB go into packs that all namespaces of the origin
share. All payloads bypass a congested leader. This replaces the pack queue of each shard and the bypass after 500 ms.

Half of the reference workload's merges publish under a temporary name, in an operation that removes nothing. Only their size reveals them. There is no hint.

## Results

All figures are simulated. Latencies are p50 / p99 in ms, and costs are dollars per million parts without transfer. *Nine nodes* is `limited_links`. *The fleet* is
`deed-load-sim healthy --nodes 45 --machines 9 --shared-links --link-mib 80 --warmup 12 --ramp 4 --settle-timeout 5 --busy-load 1e9 --duration 10`.
Its restart adds `--fault rolling_restart --fault-duration 18 --duration 25`. A range covers seeds 1 to 3, and other figures have seed 1.

| Case | Before | 6a401b2a | Parallel commit |
|---|---|---|---|
| Nine nodes: publish | 116 to 120 / 279 to 323 | 97 to 99 / 211 to 254 | 103 / 223 |
| Their shared table's p99 | 320 to 469 | 257 to 296 | 253 |
| Their merges | 190 to 201 / 450 to 529 | 211 to 215 / 412 to 432 | 194 / 356 |
| Their cost; KB uploaded per part | 1.41; 71 | 2.20; 70 | 3.10; 71 |
| Their rolling restart | 168 / 734 | 119 / 565 | 115 / 466 |
| The fleet: publish | 100 / 244* | 94 / 248 | 96 / 212 |
| Its shared table | 105 / 238* | 130 / 340 | 121 / 268 |
| Its merges | 174 / 748* | 185 / 429 | 171 / 341 |
| Its brownout | Not run | 183 / 550 | 187 / 428 |
| Its restart | 250 / 3,005* | 130 / 815 | 118 / 513 |

\* Before hedged read proofs, which add requests.

[Parallel commit](../bench/alternatives/parallel_commit/README.md) lowers the fleet's p99 by 15% in this one run. Its figures omit all waits for pending records, and
it loses a part silently if the store loses a pack before its decision. It was not finished.

## Each change's own gain

These runs preceded hedged read proofs and the corrections of the next section. Background packs were three write latencies apart unless stated.

| Change | Nine nodes | The fleet | Its restart |
|---|---|---|---|
| None | 117 / 266 | 100 / 244 | 250 / 3,005 |
| A: background packs | 106 / 232 | 93 / 194 | 184 / 2,969 |
| A, one write latency apart (chosen) | 107 / 225; merge p99 412 instead of 561 | | |
| A and a hint, for which names stood in | 96 / 212 | | |
| B: A and packs above 256 KiB (chosen) | 98 / 211 | | |
| A and packs above 128 KiB | 93 / 225 | | |
| A and a bypass after one call that queued for 40 ms | 110 / 293 | 97 / 266 | |
| B and that bypass | | | 121 / 600 |
| A and a bypass at a standing queue of 40 ms | 104 / 267 | 97 / 391, with a late split | |
| B and that bypass | | 88 / 195 | 124 / 737 |
| The same at 80 ms | | | 131 / 1,073 |
| The same at 20 ms, one write latency apart (chosen) | 98 / 229 | | 122 / 638 |

## What failed

| Attempt | Result | Correction |
|---|---|---|
| Every slow call counts as a queue of the network | A saturated thread looks the same. `burst` fell to 0.70 of its capacity, and guarded inserts cost nine times as much. | Only payloads from 16 KiB start a bypass, and a saturated origin starts none. |
| Only throttled writes stop packs | `throttled_bucket_1000_settled` exceeded the write limit by 26%. | Throttled reads stop them too. |
| A link is busy whenever it repeats few segments | `target_one_table` cost 0.83 instead of 0.60, and 0.71 if a call also had to queue for 20 ms. | A call must queue for 40 ms. |
| Bounds of 1 or 4 MiB on unproven packs | A burst drained at 0.48 and 0.55 of the spare rate, instead of 0.69. | 32 MiB |
| No packs while operations wait for credits | No consistent gain after an outage or a burst | Removed |

## Repeated segments or plain hedging

| Case | Repeats | `--repeat-distance 0` |
|---|---|---|
| `target_reference` | 76 / 142, cost 2.35, 151 KB | 87 / 185, cost 1.61, 68 KB |
| `target_brownout` | 137 / 254 | 178 / 367 |
| Nine nodes: p99 | 211 to 254 | 238 to 259 |

## Open

- The threshold of 40 ms keeps a third of the fleet's merge outputs inline. With 20 ms, the fleet had 89 / 221, a brownout p99 of 431 and a restart p99 of 745.
  A signal that excludes the delay of the leader's thread should regain that.
- After a store outage, the backlog drains at 0.80 of the spare rate, instead of 1.12.
- Nothing was measured with real processes.
