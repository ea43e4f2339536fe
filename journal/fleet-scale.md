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

## Version 0.1

Commit `a3a2d9b`, 300 nodes on 30 machines, `s3` latency with prefix rates, the collector on with 20 s of
retention. Each row is one run, while other fleets ran beside it: the median machine had 0.15 to 0.4 cores
stolen, and the worst up to 3.8. Every host ran

```sh
bench/fleet/run_host.py --hosts ... --nodes 300 --warmup 5 --first-host-nodes 1 --pin-shared-table \
    --node-arguments='--gc-retention 20' --bench-arguments='--verify-parts 200 --settle-timeout 20' OPTIONS
```

No run that produced a report had a violation. Latencies are publish p50 / p99 / p99.9 in ms, and cost is in
dollars per million parts without clients' reads.

| Parts/s (`--rate`), 18 s | All tables | Shared table | Cost |
|---|---|---|---|
| 5,000 | 90 / 193 / 258 | 98 / 193 / 255 | 5.12 |
| 10,000 | 95 / 195 / 245 | 110 / 209 / 255 | 3.48 |
| 20,000 | 97 / 191 / 238 | 121 / 193 / 216 | 2.13 |
| 30,000 | 98 / 203 / 258 | 130 / 243 / 290 | 1.61 |
| 40,000 | 101 / 209 / 276 | 134 / 268 / 358 | 1.36 |
| 50,000 | 106 / 245 / 450 | 138 / 285 / 492 | 1.20 |

At 40,000 the median machine used 4.9 of 8 cores: 0.2 per node, 0.8 for the emulator and 0.4 for the
generator, whose lag had a p99 of 5 ms.

| Case | Result |
|---|---|
| 40,000 parts/s for 100 s | 105 / 260 / 638, shared table 160 / 544 / 1,456, cost 1.34, 3 collector rounds. The first 3 s still had a p99 of about 1 s from the cold start. |
| Brownout of 30 s | Full rate, 205 / 492 / 670 (shared table 271 / 595 / 786), 0.89 times the store requests per part, no seal. |
| Every tenth node killed, not the shared table's leader | Their 300 tables committed again after 1.4 s (median), 2.4 s (p99) and 2.7 s (worst); an earlier build on quieter machines took 1.4, 1.7 and 2.1 s. The others' p99 was 353 ms before and 305 ms after (earlier: 228 and 227). |
| All nodes restarted | More than the full rate from the second second on; p99 back at its previous level after 7 s (earlier build: 4 s). |
| 1% large parts, 22,000 parts/s (4.5 GB/s) | Parts up to 1 MiB: 112 / 290 / 912. At 15,000 parts/s: 102 / 213 / 279. At 40,000 the machines' cores were saturated. 31% of the blobs were deduplicated; 269 more, duplicates in flight together, were uploaded twice. A duplicate's files below 1 MiB are uploaded again. |
| One namespace, 1 KiB parts, with merges and reads | 12,000 parts/s at 114 / 218 / 250. Offered 18,000, it committed 17,100 at 205 / 959 / 988. It had saturated at 10,900 before the changes to the leader's thread. |
| One namespace, publishes only | Offered 40,000, it committed 33,500 at 441 / 711 / 786. |
| 1,000 nodes on 124 machines, `headroom.json` (2% in the shared table), 25 s after 12 s of warm-up | 199,800 parts/s at 112 / 271 / 549, shared table 149 / 285 / 583, cost 1.08. In the first attempt one machine lost up to 3.4 cores and fell behind: 105 of 125 generators reported, with p99 755 ms and 9,893 unresolved operations. The second attempt left that machine out. |

## What failed in version 0.1

- **Five minutes at 40,000 parts/s.** The one attempt ran at full traffic for 168 s. Then the emulator shard
  of the shared table's leader reached its memory limit and spread that log over the tunnels, where it got
  less than 100 MB/s. The shared table changed leaders several times and did not recover, and the run
  produced no report. The trigger belongs to the test bed; the lack of recovery belongs to the product.
- **A takeover of the shared table under full load.** With its leader among the killed nodes, the table
  had not recovered after 15 s: fleet-wide p99 25 s, and 16,476 operations unresolved after
  20 s of settling. A new leader must load the table and work off the backlog on a machine that is already
  busy, and clients' retries add to that backlog.
- **A shared table's leader without a machine of its own.** Such a run of 180 s lost its leader after about
  110 s in the same way, and produced no report.
- **40,000 parts/s in one namespace,** and the reference shared table at 200,000 parts/s, which would get
  20,000 parts/s. The leader's thread takes about 30 µs for a publish. Its profile is flat; the largest entry
  is cache misses in the allocator (15%).

[overload.md](overload.md) has the causes and the fixes.

## Version 0.2

The same command, with `--event faults --faults bench/fleet/brownout.json`, `--event kill --kill-offset 0` or `--event restart`,
or with `--workload` and `--rate` for the generators. `68c6e84` is the final product code; `ddfcfed` lacks three fixes for
outages, tiny corrupt replies and clock jumps. *Stolen* is the mean number of cores that the worst machine lost to other tenants.
No run had a violation.

| Case | Commit | Machines | Stolen | Result |
|---|---|---|---|---|
| Five minutes | `8f5a380` | 38 | 1.1 | 98 / 213 / 288, cost 1.43 |
| | `68c6e84` | 38 | 2.0 | **Failed:** p99 17.7 s, and 78,675 operations unresolved. From 165 s on, two machines lost 3 to 4.8 of their 8 cores, and their load needed about 4.4. Until then the p99 of a second was mostly 200 to 250 ms. |
| | `68c6e84` | 51 | 3.7 | 99 / 233 / 408, cost 1.42; 10 rounds deleted 194 GB |
| Brownout of 30 s | `ddfcfed` | 38 | 3.7 | 195 / 478 / 677 |
| | `68c6e84` | 38 | 3.9 | 209 / 1,147 / 4,854; p99 was 921 before the brownout began |
| | `68c6e84` | 51 | 4.2 | 193 / 487 / 690; p99 was 697 before the brownout began |
| Every tenth node killed, the shared table's leader too | `ddfcfed` | 38 | 3.7 | First commit after 1.3 s (median) and 2.7 s (worst); others' p99 213 before and 292 after |
| | `68c6e84` | 38 | 4.0 | 1.3 and 2.3 s; 234 and 240 |
| | `68c6e84` | 51 | 3.9 | 1.2 and 1.9 s; 202 and 214. The shared table's p99 was back to normal after 3 s. |
| All nodes restarted | `ddfcfed` | 38 | 3.7 | More than the full rate from the second second on |
| 1% large parts, 22,000 parts/s: parts up to 1 MiB | `ddfcfed` | 38 | | 106 / 334 / 726 |
| | `68c6e84` | 38 | 3.3 | 105 / 497 / 1,170 |
| | `68c6e84` | 51 | 3.2 | 98 / 205 / 266 |
| One namespace | `ddfcfed` | 38 | | 25,000 parts/s at 266 / 437 / 468. Offered 40,000, it committed 29,700. |
| 1,000 nodes, `headroom.json`, 25 s | `68c6e84` | 144 | 4.7 | 199,900 parts/s at 110 / 704 / 13,800, cost 1.12, and 148 operations unresolved on one machine. The median machine's p99 was 223 ms. Six had lost over 2 cores, which probably explains the gap to 0.1; we did not run the two side by side. |

The plot of latency against load is from `ddfcfed` on 38 machines, 15 s for each rate. Its p99 rises from 201 ms at 5,000
parts/s to 233 ms at 40,000 and 279 ms at 50,000.

Nothing moves load away from a machine that is short of CPU: its nodes keep their tables as long as they answer pings at all.

With large parts, the tail of the small ones comes from the reads. On 14 machines at 10,000 parts/s it was 255 ms for 0.1, 285
and 400 ms for this version, whose read-ahead is wider, and 209 ms without reads. We take it for bursts that fill the tunnels.

In one namespace the leader's thread is the limit: 28 us for an operation on these machines, where 40,000 parts/s with their merges
and reads allow 19. About 45% is our own code with no hot spot, 20% the allocator and 15% the kernel. Huge pages gained nothing.
