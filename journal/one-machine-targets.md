# The publish targets on one machine

[The later runs on an idle machine](one-machine-release.md) supersede the figures on this page.

Latencies are p50 / p99 in ms, and costs are dollars per million parts. *Real* figures are those of [an idle machine](one-machine.md), before the changes on this page. All others are simulated, with three seeds each.
The machine had a load average of 40 to 100, so real runs on it could not test the targets.

| Target | Figure | Result | Measured bottleneck | Remedies |
|---|---|---|---|---|
| 32 nodes: 75 / 125 | Real: 81 to 83 / 135 to 141. Simulated at `cc3e4b5b`: 79 to 80 / 137 to 151. | Missed | The transfer of a segment with its two copies costs 16 ms at the median, and batches about 10. | [Below](#reference-workload) |
| 32 nodes: $0.70 | Real: 0.74 to 0.84. Simulated: 0.73 to 0.80. | Missed | Seven logs send 435 segments and 3,400 GETs a second. | Below; each costs latency. |
| A brownout: p99 250 | Real: 270, 284, 673. Simulated: 277, 241, 242. | Missed in one seed of three | The floor is 209. | [Below](#brownout); one is kept. |
| One table: 85 / 150 | Real: 87 to 90 / 151 to 159. Simulated: 82 to 86 / 127 to 148. | Missed | The transfer costs 23 ms at the median. | [Below](#one-table) |
| One table: merge p50 300; $0.70 | Real: 133 to 141; 0.51 to 0.52 | Met | | |
| A saturated store: no worse than 0.4.0 | Real, on the loaded machine: 151 / 484, 151 / 372 and 155 / 595, without a failed read. 0.4.0 had 1,591 / 3,680 and 766 / 11,072 there. | Met | Repeated segments | [Two, both kept](saturated-store.md) |
| After a start: the p99 of 0.4.0, about 140 | Simulated: 155 to 169 in the worst 10 s, instead of 292 to 383. On the loaded machine, both builds had 172 to 186, and their costs show no merge. | Missed by about 15%; unconfirmed on real processes | Three serial writes in each move | [Two, both kept](planned-moves.md) |

## The floor

A record needs the fastest of three PUTs, and the slowest of four hedged GETs. With the `s3` model, no batch and no transfer time, 100,000 random draws give 53 / 105, and 105 / 209 in a brownout.
The PUTs alone give 39 / 90.

## Reference workload

`deed-load-sim healthy --nodes 32 --warmup 12 --duration 6`

| Variant | p50 | p99 | Cost |
|---|---|---|---|
| Default | 79 to 80 | 134 to 143 | 0.78 to 0.80 |
| No transfer time, which shows the bottleneck | 63 to 64 | 118 to 122 | 0.87 to 0.92 |
| `flush_wait_factor` 2, with a least interval of 0.12 latencies | 74 to 76 | 126 to 136 | 0.82 to 0.89 |
| `flush_bytes` 640 KiB | 77 to 78 | 133 to 140 | 0.81 to 0.85 |
| Half as many checks of segments | 81 to 82 | 134 to 139 | 0.72 to 0.78 |
| Both that and the factor 2 | 76 to 78 | 134 to 140 | 0.79 to 0.88 |
| Reads wait three times as long for a segment's check | 80 to 81 | 140 to 149 | 0.70 to 0.75 |
| A log capacity of 3,000 | 81 to 97 | 135 to 210 | 0.60 to 0.62 |

None is kept. Each trades latency for cost, and none meets both targets. The wait of reads would also delay resolves, which miss their own target.

## One table

`deed-load-sim target_one_table`

| Variant | p50 | p99 | Cost |
|---|---|---|---|
| Default | 82 to 86 | 127 to 148 | 0.49 to 0.63 |
| No transfer time | 60 to 61 | 102 to 114 | 0.54 to 0.63 |
| `flush_bytes` 512 KiB | 76 to 79 | 129 to 158 | 0.65 to 0.71 |
| `flush_wait_factor` 1.5, with a least interval of 0.08 latencies | 78 to 79 | 135 to 144 | 0.60 to 0.72 |
| At most 1.5 MB of copies | 86 | 156 to 177 | 0.50 to 0.60 |
| Checks of segments four times as close | 82 to 85 | 136 to 142 | 0.54 to 0.67 |

Smaller batches would meet the median, but not lower the p99, and the reference workload would miss its cost by more. None is kept.

## Brownout

`deed-load-sim healthy --nodes 18 --warmup 14 --duration 8 --fault brownout`

The headroom allowed a fixed number of bytes for the copies in each segment. A brownout doubles the batches, and a merged log's busy thread lowers the headroom, so some leaders lost half of their repeats.
With five times as fast a CPU, the seeds 2, 4 and 5 had a p99 of 256, 276 and 305.

| Variant | p99, seeds 2, 4 and 5 | Seeds 1 to 3 |
|---|---|---|
| Before | 387, 260, 449 | 265, 387, 274 |
| **The allowance is a rate, so it grows with the write latency** | 251, 251, 253 in a first variant; 277, 241, 242 as merged | |
| Twice the allowance | 245, 249, 306 | |
| `flush_wait_factor` 2 | | 245, 274, 293 |
| Three repeats | | 298, 314, 303 |
| Twice the budget for hedges | | 283, 281, 265 |

Without any repeats, [the retry of a failed segment](bugs/hedges_delay_failed_segment.md) lowered the p99 from about 1,100 to about 420.

## Merges in packs

On the fleet they cost $0.40 and 60 ms more than in 0.4.0. A higher threshold recovers about two thirds of that cost and half of that time, but delays publishes, so the thresholds stay.

| `limited_links --duration 15` | Publish | Merge p50 | Cost |
|---|---|---|---|
| Default | 99 to 100 / 219 to 234 | 221 to 225 | 1.92 to 1.95 |
| Packs twice as far apart | 98 to 101 / 218 to 231 | 239 to 243 | 1.85 to 1.88 |
| Merge outputs from 256 KiB instead of 32 | 101 to 104 / 221 to 239 | 187 to 190 | 1.67 to 1.69 |
| The same, and other payloads from 512 KiB | 105 to 107 / 224 to 240 | 186 to 194 | 1.48 to 1.52 |
| Packs only on a congested link | 110 to 115 / 265 to 295 | 183 to 191 | 1.33 to 1.36 |

With five nodes on each link, the threshold of 256 KiB raised the publish p99 from 214, 200 and 257 to 241, 217 and 270. Sharing gains little, since a node packs only 12 payloads a second.

## A checkpoint before an evacuation

Each receiver reads the tail of the leaving node's log, so that node now writes a checkpoint first. In `limited_links_rolling_restart --duration 10`, seeds 1 to 6, the reads of segments were 980 to 1,138 a second
without it, and are 850 to 910. The worst p99 of 10 s was 319 to 392, and is 290 to 371. A shutdown takes two more writes.
