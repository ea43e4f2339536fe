# 300 nodes on separate machines

## Problem

One machine runs about 32 nodes at the reference rate. The target is 300 nodes and 40,000 parts/s: 2.2 GB/s
of parts and merge outputs, a tenth of it into one table. Three of the first runs at that size collapsed,
and none of the causes was visible on one machine or in the simulator, which has no CPU or bandwidth limit.

## The test bed

Virtual machines with 8 AMD EPYC cores and 32 GiB, whose traffic goes through tunnels that use their own
cores. Between two of them we measured a round trip of 2.5 ms, 250 MB/s for one connection, and about
400 MB/s into one machine. They lose packets under load, and up to 2.8 of a machine's 8 cores were stolen by
other tenants, so runs vary. Each machine runs 10 or 11 nodes, their generator and one emulator shard
([docs/benchmark.md](../docs/benchmark.md#several-machines)). Unless a row says otherwise, the shared table's
leader is the only node on its machine.

**Store.** Placing keys by hash would have sent all 2.2 GB/s through the tunnels, so a group of keys belongs
to the shard that first writes it. Writes therefore cross no network; the latency model stands for it. Reads
of a log come out of its writer's machine, which punishes a herd of readers more than S3 would. The first
version assigned a group on any request, and a reader's read-ahead moved a log's next segments to its own
machine.

**Generator.** Dividing the tables among the generators would have sent half of the parts through the
network once more. Merging histories across clocks that differ by tens of milliseconds would have weakened
the checker. Each generator drives its own nodes and has a name prefix, so it checks a complete history.

## Collapse 1: a false suspicion

At 10,000 and 20,000 parts/s everything worked. At 40,000 the run did not settle, and 26 healthy logs were
sealed. A ping has 250 ms, and one lost packet costs 200 ms or more. With 300 writers, one of them soon
suspects the shared table's leader. That node took the table from it. Every reader that missed the leader
loaded the whole table from the store, which saturated the network and failed more pings.

- A busy leader checks after a delay whether the claim still stands, and the claimant withdraws it as soon as
  a ping succeeds, even in the middle of loading.
- A server's reads wait for the leader or for the takeover before they load from the store.

With both, and the emulator's placement fix: 39,938 parts/s for 30 s, p50 / p99 100 / 226 ms, shared table
157 / 308 ms. They were not measured separately. The price: a writer that is really cut off from a busy
leader waits 2 to 10 s longer for its namespace, and the first read of a dead leader's namespace waits
0.5 s, or for the takeover.

## Collapse 2: an overloaded leader looked dead

In the next run the leader's machine lost two to three cores for a few seconds. Pings queued behind
payloads, and each was cancelled at its timeout, so no answer ever counted. The table moved, its backlog
moved with it, and it moved again; the first fix's delay for readers was per read, and had run out.

A ping now outlives its timeout, and a late answer extends the next ones. A leader that other nodes still
reach defers a release for up to 10 s. The readers' delay is per namespace.

## Collapse 3: all bytes through one thread

After a restart of all nodes, and also in a plain brownout, the shared table never recovered (p99 42 s,
48,858 operations unresolved after the restart). Its leader's thread was at 84% with 4,800 operations/s and
220 MB/s. Once its log was full it rejected 176,000 operations, each of which was sent again with its
payload: it received up to 577 MB/s and committed about a tenth of that.

| Option | Result |
|---|---|
| Always forward the bytes | One PUT for many parts and the lowest latency, but the collapse above. |
| Always upload a pack first | Not run. It adds a store round trip and a PUT, $5 per million parts, to every forwarded part. |
| Pack first above a limit that falls with the leader's unproven bytes (chosen) | Restart: full rate after 1 s, p99 normal after 4 s. Brownout: full rate. In steady state 290 operations/s became packs, and the leader received 150 MB/s instead of 220. |

The leaders of ordinary tables have about 1 MB unproven and state no limit.

## The leader's thread

A run of 170 s was stable, but missed the target: p50 / p99 102 / 308 ms, shared table 177 / 619 ms. The
thread was close to saturation, and the profile was flat, mostly cache misses and page faults.

| Change | Evidence |
|---|---|
| Serialize a change when it is appended, and keep only bytes for the checkpoint. Wake only the waiters of a proven segment. Search only the newest runs of receipts for a recent id. | Sizing, serializing and freeing cold messages had been about 14% of the profile with one namespace. Together with the next row the gain was within the noise: 103 / 351 ms over 115 s, with 0.5 cores stolen. |
| Keep just replaced versions in memory | With one namespace, most reads raced with a merge and downloaded 500 KB of segment metadata: up to 500 MB/s. |
| Serve peer connections on a second thread | On one loaded machine, with 16 nodes and the shared table's 4,000 parts/s: the busiest thread fell from 0.50 to 0.32 cores, and the second rose to 0.27. |
| Return freed memory to the kernel after 1 s instead of 25 ms | Zeroing new pages had been 14% of the profile. Same test: 31,000 page faults instead of 114,000 on the three busiest threads, and 263 MiB instead of 201. |
| tcmalloc, or huge pages, instead of mimalloc's defaults | No gain at saturation: 7,600 and 6,900 against 7,200 parts/s, and later 9,600 (tcmalloc) against 11,500. The reads above disturbed these runs. Not adopted. |
