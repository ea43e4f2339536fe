# Receipts in runs

## Problem

Every receipt was in its leader's memory and in its checkpoints. A takeover therefore read mostly receipts, and retention
was limited to 15 minutes, which an SDK's retry can outlast. The horizon followed one clock, and only rose. An id below it
scanned every part. A block of 512 receipts was never split, so it could exceed the 1 GiB that the S3 client reads.

## Design

[protocol.md](../docs/protocol.md#receipts) has the rules. These are the reasons for its choices. The alternatives were
rejected by calculation, and were not built.

| Choice | Alternative | Why not |
|---|---|---|
| A run after 4 MiB or 15 minutes of a log | One per checkpoint and namespace | About 900 PUTs a second in the standard fleet |
| A run is a span of a pack | A new kind of object | Holds, counts, fsck and the collector already handle spans, and a log's namespaces share one PUT. |
| Runs are sorted by time | Sorted by hash, with filters | A new id would need every filter in memory. Now it is later than every run. |
| Key runs, merged eight at a time | A digest index in each run | A retry has a new timestamp, so it would read the index of every run of 24 hours. |
| The lesser of the leader's and the store's clock | Logged intervals of service, as before | They need records in idle namespaces, and a clock that stays ahead still raises the horizon. |

## Results

| Measurement | Before | After |
|---|---|---|
| Bytes that a takeover reads, after 1.8 million operations on 10,000 parts | 53.5 MB | 5.6 MB |
| The leader's heap in that run | 67.1 MB | 13.8 MB |
| Checkpoint of a one-part table after 60,000 operations, 1 in 300 from a clock that is a day ahead | 913,891 B | 3,772 B |
| Slowest publish to another table during 1,000 retries of expired ids on 100,000 parts | 4.0 s | 0.2 s |

The first two rows are `deed-receipt-takeover-bench 2000 15`. Their "before" is the same build with archiving disabled, and
"after" wrote 56 runs. The other two compare 0.2.0 with this change, in one run each on a machine with no idle CPU.

## What failed

- A derived id first stated its earliest try in whole minutes. With a retention of seconds, every retry with a new timestamp
  was below the horizon (simulator seed 2590). The 12 bits are now a floating-point number of milliseconds.
- A key run can outlive the receipt of one of its ids. A live part then proved the commit, but the outcome had the retry's id
  instead of the first try's (seed 2527).

## What remains

- A lost run leaves the ids of its time range unresolved until it expires. A lost key run does so for every retry of a
  derived id in its digest range. `deed fsck` names the pack, but `deed repair` cannot discard the run.
- A namespace without a leader expires nothing.
