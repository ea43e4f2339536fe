# The change feed

The only way to find new parts was to list. A table of 50,000 parts took 22 listings a second, and 300 pollers got its healthy
leader sealed.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Retention | The segments, which the collector keeps for the retention period, and an index with one entry for each | Checkpoints hold only net changes. A log of its own would add store requests. |
| State of a subscriber | Only its revision, so any node continues it | A session would have to survive takeovers. |
| Fan-out | Long polls in a tree of 8, which forms by redirects | A leader cannot send every change to 300 nodes. A computed tree needs agreement on the members. |
| Trust | Each hop names the position, with its log, that it continues. A gap is filled from the store. | |
| Order across shards | By name, and whole transactions | A total order waits for the slowest shard. |
| A slow subscriber | The leader's tap and the buffers drop events | Back-pressure would reach the writers. |

## Measurements

`deed-load-sim healthy` with one seed, with and without `--subscribers true`. A change's delay runs from its acknowledgement to its
arrival, for each node. Times are in ms. The runs predate the rule that splits a namespace before it congests its leader's network.

| Options | Shards | Change p50 / p99 | Publish p99: without, with | Store requests/s | CPU µs per part |
|---|---|---|---|---|---|
| `--nodes 300 --rate-per-node 20 --warmup 6 --duration 5` | 1 | 0.7 / 3.1 | 152, 153 | 31,779, 31,694 | 2,668, 3,332 |
| `--nodes 18 --shared-fraction 1 --shared-table-parts 50000 --warmup 12 --duration 5` | 13 | 14 / 125 | 129, 130 | 2,336, 2,331 | 1,779, 2,758 |
| `--nodes 300 --shared-table-parts 50000 --warmup 10 --duration 10` | 22 | 32 / 151 | 141, 185 | 31,286, 43,192 | 1,473, 3,234 |

The targets (50 ms, 1.05 times the publish p99, no further request) hold for one shard, and are missed for a split table.

- A merge across shards is acknowledged at its decision, but enters the feed with its resolutions, one store write later. The
  publishes behind it in any of its shards wait too, since a revision is a prefix of each shard.
- In the last row, the feed itself read nothing from the store, but PUTs rose from 4,941 to 6,341 a second. Each node polls each of
  22 shards about once for every segment, which more than doubles the CPU time. The likely cause of the PUTs is that placement
  then merges fewer logs. That was not verified; the run took 35 minutes.

Neither of these remedies was built:

- Deliver a transaction at its decision. The events would have to carry intents, and a revision would have to name the tries that it includes.
- Give a namespace one tree, whose root merges the shards. A node would then poll once for all shards.
