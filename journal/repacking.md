# Repacking

## Problem

A segment stays stored while one of its parts survives. In the reference workload a segment holds about
seven small parts, which are merged away within seconds, and often one merge output that stays. Without
repacking, the pool stores 1.38 times its live bytes (first table). The budgets are 1.3 times the live
and retained bytes, and 0.1 requests per small part for the collector and the repacker together.

## Design

Each leader keeps a table from its segments and packs to the parts that use them. An object whose
references have not changed for two collector intervals (at least 4 s) is reviewed: a worker thread
decodes the manifests for the used bytes, and one batched index lookup adds the object's size and the
references of other leaders. An object with more than 10% garbage per used byte becomes a candidate once
its garbage has cost as many byte-seconds as the copy would (the payback rule). While the candidates'
garbage exceeds 10% of the leader's used bytes, it copies those that free the most per request and byte.

The references are looked up again after the copy, so parts that were renamed or cloned during it move
too. A new pack has no garbage, so its bytes are copied again only after some of them are removed.

Rejected without being built:

- A list of the sparsest objects in the index root. It is pool-wide and bounded, so 300 leaders would
  starve each other, and it knows neither the parts of an object nor the unused files of a derived part.
- The leader's knowledge alone. The leader of a snapshot sees one table's share of each segment, and
  would copy all of it without freeing anything. Spans also lack a segment's size.
- A separate pack for each merge output. That is one PUT per eight small parts, or 0.125 per part.

## Measurements

The load of `tests/gc/churn_test.cc` (one node, 133 parts/s, the S3 latency model, virtual time, seed 1),
with the parameters shown. "Stored" is all bytes in the store over the live and retained bytes, as a mean
over the last quarter of the run. Requests and copied bytes are per small part.

The garbage threshold, with 4 s rounds and no retention, over 10 minutes and with the first version of the
payback rule:

| Threshold | Stored | Repacker requests | Copied bytes |
|---|---|---|---|
| Never repack | 1.375 | 0.007 (lookups) | 0 |
| 15% (the first choice) | 1.242 | 0.021 | 1,755 |
| **10%** | 1.180 | 0.035 | 4,264 |
| 0.1% | 1.068 | 0.082 | 17,866 |

The best candidates give most of the gain: 10% removes two thirds of the removable excess with a quarter
of the copies. The collector adds 0.062 requests at this interval and 0.013 at the default of 30 s. On one
node it cannot spread the fixed requests of a round.

The payback rule, with three values for the time for which a copy is stored twice (stored / repacker
requests):

| Rounds, retention, lifetime of merge outputs, run | No rule | Retention + 3 rounds | **Retention + 1 round** |
|---|---|---|---|
| 30 s, 480 s, unlimited, 600 s | 1.201 / 0.028 | 1.120 / 0.001 | 1.120 / 0.001 |
| 2 s, 60 s, 120 s, 400 s | 1.436 / 0.079 | 1.309 / 0.028 | 1.331 / 0.031 |
| 30 s, 0, unlimited, 600 s | 1.287 / 0.027 | 1.360 / 0.012 | 1.296 / 0.023 |
| 2 s, 0, 120 s, 400 s | 1.324 / 0.082 | 1.362 / 0.072 | 1.340 / 0.076 |

With retention, eager repacking stores more, because the old segment stays for the retention period beside
the copy. The first version also counted three rounds of deletion delay, which postponed repacking for too
long in pools without retention.

The default settings (30 s rounds, 480 s retention) over 40 minutes:

| Lifetime of merge outputs | Stored | Collector + repacker requests |
|---|---|---|
| Unlimited, never repack | 1.276 | 0.012 |
| Unlimited | 1.261 | 0.020 |
| 600 s | 1.324 | 0.019 |

## Where the budget is missed

Data that lives about as long as the retention period, or a few dozen rounds, stays above 1.3: 1.32 to 1.34
in the rows above, and 1.76 with 1 s rounds, no retention and a lifetime of 20 s (1.75 without repacking).
A copy cannot pay for itself there. Garbage also waits about three rounds for its deletion, and in the
600 s row checkpoints are 6% of the live and retained bytes. With rounds of 2 s or less, the collector of a
single node exceeds 0.1 requests by itself.

The index has only payload sizes, so the records in a segment do not count as garbage. A segment whose
tiny parts all survive is never repacked.

## Latency

`deed bench --duration 50` on 4 nodes at 530 parts/s with 2 s rounds, one run each, at the same time on a
32-core machine with a load average near 100:

| | Publish p50 / p99 / p99.9 | Collector + repacker requests | Copied |
|---|---|---|---|
| Repacking (no retention) | 96 / 205 / 300 ms | 0.046 + 0.037 | 115 MB |
| Reviews only (retention 1 h) | 95 / 208 / 266 ms | 0.043 + 0.008 | 0 |

After the first run, the payloads took 1.17 times the logical bytes.
