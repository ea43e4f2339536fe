# Views and undo

## Problem

A query longer than the retention period needed a snapshot, which writes every manifest (85 MB for 50,000 parts) and never
expires. A drop was final. S17 forbids a reference to a replaced version, so a restore without copies needs the reference to stay.

## Options

| Option | Why not |
|---|---|
| The collector knows the leases, and delays deletions | One view would suspend the deletions of the whole pool, and a lease would enter the safety argument of S20-S24. |
| Every removal keeps its references until a trim record, with the manifests in the store | It changes the record of every merge, and makes the leader read segments to release references. The repacker cannot move such parts, so they would pin their segments for a day. |
| **The leader copies a removed part into an internal part if a view contains it** | Chosen. Checkpoints, the collector, the repacker, erasure and fsck already handle internal parts, and a namespace without views pays nothing. |

The first two were not built. The chosen one costs memory: the manifests of a dropped table stay with its leader for the undo
period unless the namespace is small enough to be unloaded. Each is also logged once more when it is retained.

A restore is a client of ordinary transactions, which clone 1,000 versions each. So it needs no state of its own, and a
repetition continues it. It is not atomic. One transaction would have stopped the table's writes, and exceeded the 20 s
in which shards must prepare.

## A split namespace at a past time

Positions of the shards at one time are no cut, since each shard resolves a merge at its own time. Extending them until every
merge is whole need not end under load, and periodic cuts delay writers. So the restore takes a current cut, and omits the
transactions after the time, which each intent states. This relies on clocks for the order of transactions, but not for
their atomicity.

## What failed

- With a drop's parts retained, `deed gc erase` left their bytes in a new pack: the repacker had copied them before the
  sweep removed them. It now waits for the sweep.
- In 2 of 2,000 seeds, a drop's view never expired. Its time came from a clock that was hours ahead, so each leader
  restarted the period and unloaded the namespace again. Such a namespace now stays loaded.
- The mutant that clones a version without a reference survived 1,500 seeds, since the object is rarely condemned by then.
  The simulator now compares the number of copied parts with the number of unreferenced versions.

## Measurements

[earlier-figures.md](earlier-figures.md#views-and-restores) has the figures. A restore reaches 15,000 parts/s on one leader and
10,000 on four shards, with 8 transactions in flight and one resolve for each part. That was not optimized.
