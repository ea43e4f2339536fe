# Followers, and the resolve of many names

Each listing cost its leader all of its parts, and each resolve one request. A query of 50,000 parts spent 2.3 s in resolves.

## Design

| Question | Choice | Rejected |
|---|---|---|
| The replica | The summaries of one shard, each with the positions that have it, for the last 10 s | A copy of the leader's state needs the manifests in the feed. A replica with one state cannot serve the later pages of a listing, nor a cut. |
| When to follow | After reading more parts than a load would | A fixed count would load 3 million parts for a few listings of one prefix. |
| A listing | Ask the leader for its position, and wait for it | A lease would let a clock decide what is true. |
| A resolve | Send the names and the cached versions; the leader confirms or replaces each | Waiting for the leader's position waits for all its writes in flight, where a resolve waits only for those of its name. |
| Moved files | The confirmation includes a checksum of the cached part | The feed omits repacks, so a cache by version alone would keep stale locations. |
| The instant of a split table | One search at the first shard's leader, which all nodes share | A cut without a pause is not linearizable for readers of the store; see [shards.md](shards.md). |

## Listings

`deed-load-sim healthy --shared-table-parts 50000` with one seed, with and without `--listing-interval-ms 1000`. The simulator
charges an assumed 0.5 µs for each listed part. Times are in ms.

| Options | Shards | Listing p50 / p99 | Publish p99: without, with |
|---|---|---|---|
| `--nodes 300 --rate-per-node 20 --warmup 30 --duration 5` | 1 | 111 / 166 | 146, 148 |
| `--nodes 300 --shared-fraction 0.02 --warmup 10 --duration 10` | 1 | 144 / 4,010 | 141, 171 |
| `--nodes 18 --shared-fraction 1 --warmup 12 --duration 5` | 13 | 1,074 / 1,132 | 129, 211 |

- The second row still includes the start: 102 pages a second came from the leader. Each node transfers the table about three times
  before it follows, which is about 6 GB from one leader. Loading from a relay would shorten that.
- In the third row, two shared searches a second each pause the writers, and raise the p99 of merges from 404 to 1,181 ms. A listing waits
  for the running search and then for its own. The run with 300 nodes and a split table did not finish in 40 minutes.
- With 9 nodes and 5,000 parts (`deed-load-sim listers`), the publish p99 was 1.14 and 1.08 times that without listings, on two commits.
- With 12 real processes on a contended machine, one node reported itself degraded while the listings started. Pages are built on the
  node's thread, which is the likely cause.

## The latency of a resolve

The target is a median of 1.5 times a bare GET, or 37.5 ms. A follower cannot help: a resolve waits for the leader's next round of
proofs, and then for the slowest of its four GETs. `bench/alternatives/eager-proofs.patch` has the variants, which ran in
`deed-load-sim healthy --nodes 6 --warmup 5 --duration 10`.

| Rounds of proofs | Resolve p50 / p99, ms | GETs/s | $ per million parts |
|---|---|---|---|
| **Shared with the segments' checks** | **55.5 / 101** | 750 | 1.17 |
| At most 3 ms after the previous round | 42.4 / 87 | 940 | 1.23 |
| The same, with each GET sent twice | 34.6 / 101 | 1,330 | 1.44 |
| At most 1 ms after it, with each GET sent three times | 27.6 / 85 | 1,707 | 1.61 |

The third row meets the target for 23% more cost per part. That cost already misses its own target and ranks higher, so the rounds are unchanged.
