# One request for the lock and the intent

## Problem

A merge sent three requests to each of its shards: a lock, a prepare and a resolution. Most of its shares only remove stated versions, so the lock round reads nothing new there.

## Design

The home plans with the stated versions, and each such shard checks them under a lock that it takes with its intent (S168). After a refusal, the try starts again with a lock round.

The lock round also gave the transaction a time above the clocks of all its shards (S69). A busy shard always has transactions later than a time that the home has chosen alone. So a shard compares
that time only with the transactions that have bound or required the removed parts (S169). `ConditionTimes` has the latter for 32 groups of names. A final time in the decision was rejected, since
readers of the store and the staged parts use the time of the intent.

## The expected gain of a store write

A lock is held in memory, so combining the rounds saves no write. One was hidden elsewhere: a lock that reads a manifest, as for a rename, waited for all records in flight. It now waits only for those of its names, as a resolve does.

| Way to save a write | Why it was not built |
|---|---|
| Answer at the decision | It caused [four wrong answers](bugs/feed_misses_acknowledged_rename.md), which S47 has fixed. |
| Answer once the resolutions are appended | The same, after each crash of a participant |
| Resolve while the decision is written | A shard could apply a transaction whose decision is lost. The recovery would need a record of each resolution, and a further round to remove it. |

## Figures

All are simulated, with seed 1. Latencies are p50 / p99 in ms.

| | Before | After |
|---|---|---|
| `one_table`, 18 shards: requests to other nodes for each merge | 10.9* | 7.7 |
| Its merges' transactions | 296 / 599 | 275 / 565 |
| The rename p99 of `AThousandRenamesPerSecondMoveNoTable`, which gains only from the narrower wait | 493 to 505 | 459 |
| The fleet below: p99 of all merges | 693 | 601 |
| Its shared table, on 25 and 27 shards | 98 / 226 | 97 / 193 |

\* The 7.7, and one for each lock that was deferred.

The later runs also have other changes, such as fewer read proofs. Only the first row is this change's own gain. In `one_table`, 0.6% of the merges were refused a deferred lock. A merge there has only about four
remote shards, because parts that one segment has committed are merged together.

```sh
deed-load-sim healthy --nodes 100 --machines 10 --shared-links --link-mib 160 --shared-fraction 0.2 \
    --warmup 12 --ramp 5 --duration 6 --cold-start --settle-timeout 2
```

The rename test had failed with some seeds because its p99 was within 2% of its limit. A rename has five serial steps at the store: its claim, the read of its source and three writes.

The target of 550 ms for merges is missed. Half of them publish first, then read, and then wait twice for the slowest of several writes. [Published cuts](shards.md#published-cuts) delay a few percent of them further. In the
five seconds of `one_table` without a cut, the p99 was 521 ms instead of 717, even before this change.

## Mutants

Seeds 3016, 3239 and 3610 caught `deferred_lock_ignores_version`. `deferred_lock_ignores_time` survived searches of a few minutes, since its check needs a home whose clock is behind the commit of a source. The simulator does not check the times of conditions at all.
`combined_prepare.pml` covers both halves of S169, and `AMergeLocksFirstIfASourceWasRequiredAfterItsTime` tests the second one.
