# Erasure

## Problem

196 of a dropped table's 200 small parts were still in the bucket after 40 minutes, and the status showed nothing to
reclaim. They were 5% of their segments, and repacking starts at 10%. A segment also keeps the manifests of all parts that
it added or removed, and a checkpoint keeps its old sections while they are a small share of the state.

## Design

An object's removed bytes are no older than the object. So the deadline counts from its write time, which each span
stores. It needs no record of when garbage arose, and survives takeovers. A new pack has a new write time, which bounds
the cost at one copy per live byte and period.

The rule does not ask whether an object has garbage, only whether this leader's parts fill it. That covers records,
repeated copies of other segments, and objects that several leaders share, with no index lookup.

Rejected without being built:

| Option | Why not |
|---|---|
| A deadline from the first removal, in the leader's memory | Each restart extends it. |
| Garbage according to the index | It sums spans, so seven snapshots of a tenth of a segment look like 80% use. It has no sizes of records. |
| A period of one hour | A pack holds hundreds of parts, so most packs lose one each hour. By calculation, a table of 3 million parts of 30 KB would be copied at 25 MB/s for ever, and at 1 MB/s with 24 hours. |
| A request that sets the period to zero | It never ends under load. A numbered request covers a fixed set of objects. |
| A request with a wall-clock time | One wrong clock would enter `gc/state`. |

A request is confirmed by two consecutive cuts. One cut can read the head of a shard's new leader before the move, and that
of its old leader after it. A split or a rename also moves a part to a log that may have reported the request, and the simulator
found an erasure that succeeded although such a part kept its segment. Withdrawing the report until the object is repacked is
not enough, since a part could change logs in every round. So the receiver withholds it from the next cut. The rule deletes nothing by itself: it only adds relocations, which S23 covers.

## Measurements

`ChurnTest` (one node, 133 parts/s, 4 s rounds, no retention, 3 minutes of virtual time). Merge outputs live for ever, which
is the worst case: every surviving byte is copied. Requests and copied bytes are per small part.

| Erasure period | Stored | Repacker requests | Copied bytes |
|---|---|---|---|
| Longer than the run | 1.229 | 0.039 | 5,455 |
| 60 s | 1.252 | 0.071 | 17,368 |

The second row erases during two thirds of its run, so by extrapolation its steady state adds about 0.05 requests, nearly
all of them GETs. Parts that are merged away within the period cost nothing.

## What is missed

Leaders do not share their copies. With one table and seven snapshots under eight leaders, of which a tenth of the parts
survive, the store holds 7.99 times the distinct live bytes. Sharing needs packs that are named by their content, and equal batches on
all leaders.

## Erased epochs

**Problem.** A request was executed only after a few rounds in which no log received a shard or an old object. Seven bugs were workloads that
never leave such rounds. Three got a special case each, with lists of pending shards and objects in the heads, and four stayed open.
The cause was that a receiver knew nothing about what it received, so it had to assume the worst.

| Option | Verdict |
|---|---|
| A leader copies an older object before it accepts a reference to it | Not built. Work would strictly shrink, but every rename, clone and snapshot would need a second path that waits for reads and writes, and a snapshot would copy a whole table. |
| More kinds of pending lists | Rejected. Each of the four bugs needs another one, and moves between leaders would still restart the count. |
| Times instead of epochs | Rejected. One step of the store's clock would let an erasure succeed early. |
| The evidence travels with the shard and the copy (S123) | Chosen. It is 3 bytes in a copied span, and one small message in a shard's state. |

A shard that has reached the request's epoch loses it only by a copy from a shard that has not, or by a split or a join. So progress is monotonic except for
a part that is renamed from shard to shard faster than any leader can copy it. `model/erasure.pml` has 3.3 million states, and catches six mutants.

A first design marked a copy only with its shard's epoch. Two shards that keep renaming parts to each other then undo each other's verification for ever.
So a verification also stores the version index that it has covered, and the second one succeeds.

This replaced the partial reports, both pending lists, the serials of the repacker's queue, the repack of unconfirmed objects, and the comparison of two nodes' clocks.
A leader now starts only once its log has joined the round after the request.

## Parts in runs

The repacker had an index of all parts by object, which needs memory for every manifest.

| Option | Verdict |
|---|---|
| An entry in the runs for each span | Not built. Every flush and compaction would write it, and each removal would need a second shadow. |
| Only scans | Rejected by calculation. Most garbage is in segments of the last ten minutes, and finding it would read all runs that often. |
| The index is limited to 64 MiB, and scans handle the rest | Chosen. The scan already existed for unloading. |

A scan is due when a tenth of the shard's bytes are untracked garbage, so its cost follows the bytes that it frees. A successor indexes the stored parts only if they fit.
Otherwise its predecessor's sparse segments wait for the next scan, at most one erasure period.

## Relocation rate

Each record of 64 KiB waited for its proof, which limited parts of 200 files to 61 a second. Up to 32 records now overlap, 2 ms apart, while the link is spare,
and a step reads 32 objects at once instead of 8. The two changes were measured only together. One node got 700 such parts a second, with an erasure period of 10 s.

| Build | Relocated parts/s | Load average |
|---|---|---|
| Before flushing was on | 635 | 21 to 25 |
| With flushing, and with compact file lists that are not merged | 224 | 31 to 41 |

Each row is one run, and the cause of the second is not established. At that rate the index of 64 MiB holds about one period, so scans move many of the parts, and each period also rewrites all runs.
