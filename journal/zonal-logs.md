# Logs on a quorum of zonal buckets

A standard PUT takes 60 / 200 ms (p50 / p99), and repeating segments cannot bring a publish much below 105 ms at p99. A PUT to S3 Express
One Zone takes 7 / 20 ms, but its bucket is in one zone. The targets were 25 / 45 / 75 ms at $1.40 per million parts, and a p99 of 75 ms
in a brownout or with one bucket down. The rules are S50-S52, and the model is `model/zonal_slot.pml` (1.2 and 3.9 million states).
Designs without figures were rejected by argument or by the model, and not built.

## Where the layer is

| Design | Result |
|---|---|
| A wrapper that implements `ObjectStore` | Rejected. The resolver would hedge whole quorum writes, and one latency estimate and one rate limit would cover both kinds of bucket. With a median of 7 ms, every standard PUT would be hedged. |
| Four hooks in `src/attempt`, and one `PoolAccess` for each bucket | Chosen. Each bucket gets the existing proofs, hedges and congestion control. The log's readers and the sweep are unchanged. |

A reader must know a log's kind from a key alone. A lookup in the head would cost a standard GET for each log and process, and a
lookup in the registration races with a sealer. So the id has a 16-bit tag and the number of its set, which leaves 40 random bits. An old log with the tag by
chance is harmless, since a zonal log whose slots are all in the standard bucket is valid.

## Replacing the head read

S5's head read (25 / 100 ms) would dominate the write.

| Design | Result |
|---|---|
| A lease from the last head read | Unsafe: the clock of a restored process may not have advanced. |
| The collector raises a trim mark in the zonal buckets before it deletes | It must then wait a second for each batch. It also misses a third purpose of the read: the earlier run may have raised `min_epoch` without writing a segment (S16). |
| A token that the writer deletes at each checkpoint | A late PUT restores it. |
| A check after the write | Needs no time limit, but adds a serial GET (3 / 10 ms) to each segment. |
| A mirror of the head in each bucket, read beside the write | Chosen. It costs three zonal GETs per segment, 3% of its PUTs' price. |

A first draft had only the writer raise the mirror. That missed a log that is sealed and collected without a checkpoint, so sealers fence it too.
The age limit must hold across both buckets of the quorum: one may be checked before the fence, and the other written after the deletion.

That limit failed for paused machines. Since 0.6.0, the checks [follow the write](bugs/paused_leader_counts_emptied_bucket.md), and the figures of this page are those from before.

The fallback to the standard bucket cannot be safe for a restored process. Its earlier run's segment may exist only in the two unreachable
buckets. `MUTANT_RESTORE_WRITER_FALLS_BACK` shows the trace. The fallback is [off by default](#a-safe-default-for-restored-processes), and waits 2 s so that stale connections alone rarely start it.

At first any decided request ended the fallback, including a slot check that found the writer's own copy in the one remaining bucket. Each later segment
then waited 2 s again: p50 was 1,832 ms in `double_zonal_outage` on three nodes. Now only two answers end it, and p50 / p99 is 98 / 206 ms.

## A safe default for restored processes

No protocol answers after two zonal buckets, keeps publishing without two, and is safe for a restored process. One of the three must go.
The figures are publish p50 / p99 in ms, the worst of seeds 1 to 3 of `deed-load-sim SCENARIO --nodes 3 --rate-per-node 400 --warmup 5 --duration 12`.

| Design | Model | `zonal` | `zonal_outage` | Two buckets down for 10 s |
|---|---|---|---|---|
| The fallback of 0.4.0 | Unsafe | As the last row | As the last row | Publishes continue after 2 s. |
| Intersecting quorums: all three buckets, or one and the standard bucket | Safe only with other readers (4,016 states) | 23 / 41 | 119 / 232 | Publishes continue. The longest took 2.8 s in the prototype. |
| **No fallback** | Safe (3.9 million states) | 20 / 35 | 22 / 40 | Publishes wait. The longest took 16 s. |

Since 0.6.0, `zonal-fallback` [uses the intersecting quorums](bugs/known_8a_restored_process_with_fallback.md). They are not the default:
they miss the p99 of 40 ms with no fault, and by a factor of six in the loss of one zone, which is the fault that three buckets are for. They also need a second
rule for reading slots. `MUTANT_UNANIMOUS_READER_ACCEPTS_TWO_COPIES` shows that two copies must then not count, but in the stored logs they must.
What they gain is small: with two buckets down, takeovers, rounds and reads of zonal segments wait in every design, and a failure of all three stops them too.

A variant would record a failed bucket in the head, and then need only the other two. By argument, it has the p99 of the last row after that write, but keeps
the 41 ms and the second rule. It was not built.

Those quorums have since [become the default](bugs/zonal_bucket_loses_single_objects.md), because two copies do not survive a second fault. Until then, the default was no fallback (S96). Without it, three more things were needed:

- A write that a bucket had failed for good, as with a denied session, had left the slot to the fallback. It is now repeated until two buckets vote.
- The same held for a segment that the buckets reject as too large. The log now ends, and the next one has smaller segments.
- Peers would fence the waiting leader after 10 s, although no seal can succeed. They now wait too, so the return of a bucket causes no takeover.

## Disputed slots

The first model let a reader that finds one copy create it in the standard bucket. With a restored writer that is wrong: its other segment can
then still win the two empty buckets (`MUTANT_RESTORE_READER_SKIPS_ZONAL_WRITE`). So a reader fills the zonal buckets first, as a sealer does.

A segment that loses to a seal would stay in the final slot for ever, which breaks erasure. Deleting that copy once two buckets hold seals
looked safe, but the model failed, and passed once a seal overwrote the copy instead. An occupied bucket must stay occupied.

## A bucket that returns empty

An empty bucket would accept a paused writer's segment in a sealed slot. Each set therefore has an identity object in each bucket. Making the
per-log mirror the only identity was rejected: a bucket that is down when a log opens would be lost to that log, and one more failure would prevent its seal.

## Deletions

Waiting for all three buckets would stop the collector during a zone's outage. Leaving the rest to the sweep is too slow at 10,000 segments a
second, and erasure could not tell when it is done. So a missed batch is stored in the standard bucket and repeated.

## Flush interval

The standard rule sends at once when nothing is in flight, which at 7 ms is most of the time. Measured with
`deed-load-sim zonal --nodes 3 --rate-per-node 400 --zonal-flush-wait-ms N`, seed 1, 5 or 6 s:

| `zonal_flush_wait` | p50 / p99 / p99.9, ms | Per million parts | Simulated CPU per part, us |
|---|---|---|---|
| 0, so every 3 ms | 16 / 35 / 42 | $2.71 | 2,144 |
| **90 ms** | 19 / 34 / 40 | $1.25 | 1,488 |
| 180 ms | 23 / 40 / 45 | $1.08 | 1,398 |

Nine nodes at 133 parts/s each reach 19 / 34 / 40 at $1.27, once placement has moved their tables to three logs. While it did so, after a warm-up of 6 s,
they had 19 / 131 / 196: a move still writes to the standard bucket.

Polling the configuration every 10 s raised ten idle nodes above one request a second each. An idle log of a pool without zonal sets now skips the poll.

## Transfer fee

The pages of AWS's user guide and FAQ that were searched list request, upload, retrieval and storage fees, and no fee between zones. One third-party
page claims $0.01 per GB. So it is unknown, and the docs give both costs.

## Simulated latency and cost

These figures are from the [load simulator](../docs/testing.md#load-simulator), with the reference workload on nine nodes, whose tables share three
logs: `deed-load-sim SCENARIO --duration 10`.

| Scenario | Publish p50 / p99 / p99.9, ms | Per million parts | Uploaded per part |
|---|---|---|---|
| `zonal` | 19 / 33 / 39 | $1.36 | 168 KB |
| `zonal_brownout`, in all four buckets | 27 / 47 / 57 | $1.43 | 175 KB |
| `zonal_outage`, of one bucket | 21 / 38 / 44 | $0.98 | 118 KB |
| `zonal_loss`, of one bucket | 21 / 38 / 45 | $0.96 | 116 KB |

The costs include the zonal request, upload and storage fees. They omit the move of surviving parts, which starts after these
runs end. They assume that a write to another zone's bucket has no transfer fee, for which no statement by AWS was found. Two of the
three copies cross zones, so a fee of $0.02 per GB would add $2.24.

A resolve is no faster than with standard logs, since it reads the head in the standard bucket.
