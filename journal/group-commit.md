# Group commit: flush policy, pipeline depth and hedging

## Problem

A log's segments take effect in order, so a record waits for its batch to be sent and then for the slowest
of all earlier writes in flight. Sending more often shortens the first wait, lengthens the second, and
costs $5 per million PUTs. At 133 parts/s per node the budget of $1.50 per million parts allows about 0.26
PUTs per part. The first 300-node run had p50 100 ms and $1.50: no margin on either.

## Method

`deed-group-commit-bench` runs the real log writer and resolver against the store model in virtual time:
Poisson arrivals, the reference sizes and merges, the `s3` latency model (PUT p50 60 ms, p99 200 ms), no
network and no CPU time. Each row is one run of 40,000 parts at 133 parts/s unless it says otherwise. Runs
of 20,000 and 40,000 parts with equal settings differed by about 1 ms at p50 and 2 ms at p99. Intervals are
fractions of the median write latency. Rows with a hedge percentile other than p95 or "early" came from a
temporary patch.

## Depth and a fixed interval

| Depth | Interval | p50, ms | p99, ms | PUTs per part |
|---|---|---|---|---|
| 1 | 0.5 | 112.6 | 275 | 0.108 |
| 2 | 0.5 | 98.8 | 236 | 0.179 |
| 4 | 0.5 | 91.7 | 201 | 0.247 |
| 64 | 0.25 | 93.7 | 192 | 0.504 |
| 64 | 0.5 (the first default) | 90.2 | 198 | 0.264 |
| 64 | 0.6 | 90.9 | 197 | 0.223 |
| 64 | 0.75 | 92.8 | 199 | 0.183 |
| 64 | 1 | 98.1 | 215 | 0.148 |

The guess that a shorter interval buys latency was wrong: at 0.25 the median is worse, for twice the cost.
The optimum is flat, so the interval is the cheap place to save money.

## An interval that depends on the batch

With Poisson arrivals it is better to send when a record arrives than when a timer fires, since that record
does not wait. A batch of n records is sent K / n after the previous one.

| Policy | p50 | p99 | PUTs per part |
|---|---|---|---|
| K = 2.5, at most 1 | 88.5 | 197 | 0.246 |
| K = 3, at most 1 | 88.8 | 197 | 0.227 |
| K = 4, from 0.25 to 0.9 | 91.1 | 200 | 0.192 |
| 13 / n², at most 1 | 88.6 | 193 | 0.237 |

The default is K = 3, from 0.25 to 0.9. The fleet had cost $1.27 per million parts with K = 4, and its p50
was just above 100 ms. With the early hedge, at 100 parts/s and 120,000 parts, K = 4 gives 89.8 / 185 ms and
0.267 PUTs per part, and K = 3 gives 87.8 / 182 ms and 0.289.

At equal cost the policy gains about 2 ms. It also moves PUTs from quiet logs to busy ones, where more records
share them. The price is at low load: with K = 3.5 at 33 parts/s, p50 rises from 84 to 90 ms while PUTs fall
from 0.87 to 0.59 per part. A log with nothing in flight still sends at once.

## Hedging

| Hedge at | Interval | p50 | p99 | PUTs, GETs per part |
|---|---|---|---|---|
| p99 | 0.5 | 91.5 | 214 | 0.254, 0.006 |
| p95 | 0.5 | 90.2 | 198 | 0.264, 0.016 |
| p90 | 0.5 | 89.5 | 187 | 0.276, 0.028 |
| p80 | 0.5 | 87.7 | 181 | 0.298, 0.051 |
| p70 | 0.65 | 88.2 | 178 | 0.253, 0.060 |
| Early (p80), read-back only | K = 4 | 89.8 | 207 | 0.182, 0.038 |
| Early (p80), retransmission only | K = 4 | 91.3 | 207 | 0.218, 0.005 |
| Early (p80), both (chosen) | K = 4 | 89.1 | 184 | 0.219, 0.039 |

Either half alone is worse than no early hedge, because it postpones the regular one. The early hedge has a
budget of its own, so errors still find theirs intact. In a brownout it takes p99 from 425 to 395 ms, with
0.156 PUTs per part instead of 0.137. Only segments use it, and it uploads their bytes about 1.17 times.

The model applies a write at a random point of its latency, which favors the read-back. None of this was
measured on S3.

## The size of a busy log's segments

At 4,000 parts/s (220 MB/s) the byte limit decides, and about 25 segments are in flight.

| Segment | Hedge | p50 | p99 | PUTs per part |
|---|---|---|---|---|
| 1 MiB (kept) | p95 | 122 | 222 | 0.048 |
| 2 MB | p95 | 124 | 231 | 0.026 |
| 4 MB | p95 | 133 | 265 | 0.014 |
| 8 MB | p95 | 152 | 293 | 0.009 |
| 1 MiB | p80 | 112 | 194 | 0.055 |
| 1 MiB | p50 | 106 | 191 | 0.069 |

A hedge at p50 would send half of a busy leader's bytes twice, and its thread is the scarcer resource
([fleet-scale.md](fleet-scale.md)).
