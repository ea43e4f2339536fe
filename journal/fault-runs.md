# Fault runs on real processes

The simulator replaces the sockets, the HTTP layers, the allocator and process start. These runs cover
them. [tests/faults/README.md](../tests/faults/README.md) has the scenarios, and [bugs.md](bugs.md) what
they found. No run had a violation or a problem in `fsck --verify-data`.

"Shared machine" is a 32-core AMD EPYC virtual machine that also ran builds, with a load average of 50
to 110. The store is the emulator's `s3` model unless another is named.

## Cutting the network

| Option | Verdict |
|---|---|
| A proxy in front of each peer port | It cannot tell which node dialed, and the kernel still acknowledges the packets. |
| One namespace, with rules by port | On loopback, all nodes have one source address. |
| Named namespaces (`ip netns`) | A killed run leaves them on the host. |
| An anonymous namespace per node, on a bridge in another (chosen) | Real silent loss, and nothing to clean up. |

Dropping all packets from A to B stops TCP in both directions. So the one-way cut drops the connections
that A opens to B, and keeps those that B opens to A.

## Competing collectors

`fault_runner.py every-fault`: 32 nodes at 960 parts/s for 75 s, with three loops of `deed gc run`.

The first version passed, but tested little collection:

- Each round waits for every killed or paused node, and one nearly always is. The last fifth of the run
  now has only store faults and failing actors.
- A round sends a few DELETE requests, so a probability of 1% hardly ever delayed one. Two of each phase
  and a fifth of the others now apply 4 s late.
- A killed `deed gc run` held up the rounds for 15 s, which was a bug.

| Shared machine | Seed | Rounds until the end of fsck | Objects deleted under faults | Contested markers | Drain |
|---|---|---|---|---|---|
| Before that fix | 2, 2 | 6, 6 | 5,029; 8,281 | 10, 10 | 40 s, 20 s |
| After it | 2, 1 | 20, 28 | 16,659; 13,063 | 6, 5 | 6 s, 5 s |

One drain check failed with one pack left. A client had timed out after staging an upload, and a node
holds that for an idle hour, as documented. The check now first restarts the nodes that have staged
uploads, so it also covers the collection of abandoned uploads.

An empty pool of 32 nodes and 204 namespaces kept about 390 objects and 11 MB, nearly all in the open
logs' checkpoints.

**Renames between namespaces can starve.** Each moves a namespace to another leader, and holds the first
namespace while it waits for the second. This workload has 29 per second among 96 tables. Under faults, the
slowest took 44 to 50 s in two runs, and 101 s in one in which the machine was saturated. Without faults,
on 24 nodes and 72 tables, 11 per second had a p99 of 1.2 s, and 40 per second one of 6.2 s, while
publishes had 0.5 and 1.1 s. [cross-namespace.md](cross-namespace.md) has the fix. A rename within a namespace moves nothing.

Seven more seeds each had an idle machine with 8 cores, at 240 parts/s: 15 to 26 rounds, 9,400 to 14,400
deletions under faults, at least 20 contested markers, and a drain within 5.1 s. `partitions` passed there
with four seeds, and `store` with one.

## Failover

`fault_runner.py failover --nodes 8 --duration 90`, on an idle 8-core machine, under 240 parts/s. Each row
has 10 trials, from the signal until a publish to the leader's namespace is answered.

| Leader | Writer | Least | Median | Most |
|---|---|---|---|---|
| Killed and restarted at once | The new process | 0.57 s | 0.83 s | 1.08 s |
| Killed | A peer | 1.15 s | 1.29 s | 1.47 s |
| Paused | A peer | 1.43 s | 1.70 s | 1.89 s |

A killed leader's port refuses connections at once. A machine that loses power is silent, like a paused
leader.

## Separate machines

Eight nodes on 2-core virtual machines, the disk-backed emulator on a ninth, and the clients on a tenth,
connected by tunnels with a round trip of 2 ms or more. The cuts were outside the machines. A power loss
killed the processes without closing their connections, and dropped the emulator's unsynced writes. Three
runs shared one pool, with one-second rounds and no retention. Every offered part committed.

| Run | Parts | Faults | Result |
|---|---|---|---|
| 50 s | 12,006 | Two power losses of the store, and 10 s without a route to it | No seal |
| 45 s | 18,003 | The peers cut in half for 28 s | No seal; see below |
| 95 s | 22,838 | Power losses of two nodes and the store, one-way cuts from peers and from the store, an isolated node, a pause; then a power loss of the store and all nodes at once, with the nodes back first | Commits resumed about 2 s after the store's start |

Afterwards `fsck --verify-data` found nothing in 5,007 parts, and the pool drained in 3.9 s.

| One writer, publishing in sequence | Before the cut: p50, most | During it: p50, most | Terms during it |
|---|---|---|---|
| Namespace of the first half | 112, 248 ms | 114, 273 ms | 1 |
| Namespace of the second half | 109, 446 ms | 111, 247 ms | 1 |
| Namespace of both, from either half | 117, 471 ms | 125, 3,124 ms | 10 in 22 s |

The halves take turns at a namespace that both write. The benchmark's tables have writers in both halves,
and its publish p99 was 9.7 s in that run. On the shared machine, one of the first runs sealed a healthy
leader across such a cut, presumably because a write to the overloaded disk outlasted the grace period.
[cross-namespace.md](cross-namespace.md) has another cause of such seals, and the later, shorter turns.

## Steady churn

`bench/churn/churn.py`, on the shared machine: 8 nodes, 800 parts/s, rounds of 4 s, a retention of 60 s.

| Quarter of 10 minutes | Round | Backlog objects | Live | Stored | Stored per live and retained byte | Mean and largest node |
|---|---|---|---|---|---|---|
| 1 | 2.77 s | 16,806 | 1.32 GB | 4.97 GB | 1.268 | 45, 56 MiB |
| 2 | 2.74 s | 16,720 | 1.31 GB | 4.95 GB | 1.266 | 47, 57 MiB |
| 3 | 2.75 s | 16,745 | 1.32 GB | 4.94 GB | 1.262 | 49, 58 MiB |
| 4 | 2.68 s | 16,721 | 1.30 GB | 4.94 GB | 1.267 | 50, 61 MiB |

The collector sent 0.019 requests per part. Retained bytes (2.60 GB) are the write rate times the
retention. The excess is mostly garbage on its way to a marker, which takes about three rounds. So the
ratio depends on the retention in rounds: 15 here and 16 by default. With 5 it was 1.45.

| Cold parts | Live objects | Round | Collector requests per part |
|---|---|---|---|
| 20,000 | 3,700 | 2.70 s | 0.036 |
| 200,000 | 27,400 | 2.71 s | 0.035 |

These ran with `--rate 400 --warmup 60 --duration 90 --gc-retention 20` and `bench/workloads/churn.json`.
Up to 2 s of a round is the wait for the writers. [volume-figures.md](volume-figures.md#synthetic-index) has the
fold alone, on far larger indexes.

**Node memory is not flat.** It rose by 0.7 MiB per minute here. In a second run, of 15 minutes, whose other
figures were the same, it rose steadily from 41 to 61 MiB. Receipts expired after 60 s in both. The cause
was not found.

- It does not follow the number of parts. Two nodes at 3,000 parts/s of 1 KiB, with receipts kept for 8 s and mimalloc's
  decommit delays at 0, went from 61 to 63 MiB over 170,000 parts each.
- It is not memory that mimalloc has yet to return: with those delays at 0, 8 nodes at 800 parts/s still
  went from 34 to 39 MiB in 4 minutes. A leak per segment or per unit of time, or fragmentation, remains.
- Receipts are a small part. With the default of 15 minutes, 4 nodes at 400 parts/s went from 37 to 49 MiB
  in 4 minutes.
- Large parts matter. With `file_size_spread.json`, nodes grew for two minutes and stayed near 440 MiB,
  with under 1 MiB buffered: mimalloc keeps a block for the thread that allocated it. With a new thread for
  each large upload they stay near 250 MiB, and with the decommit delays at 0 as well, near 55 MiB. The
  cost of that setting in page faults was not measured.

It is no leak. With jemalloc's sampling profiler preloaded, two nodes under the same churn for 7 minutes (300
parts/s, receipts kept for 15 s) held 5.5 to 9.5 MB and 3.9 to 6.9 MB of live heap in 18 and 20 dumps, with no
trend beyond that scatter. So the resident growth is the allocator's high-water mark. An earlier try with
tcmalloc's exact profiler showed steady growth, but its slowness had built up a backlog of merges.

## Real stores

MinIO 2025-01-20 and SeaweedFS 4.18 passed the `processes` scenario at once, behind a proxy that answers 10%
of the applied writes with a disconnect, a 500, or the reply to a second copy of the request.

## ceph/s3-tests against the emulator

Commit `8f0ae7b`, with boto3 1.43; Debian's 1.26 cannot send a conditional PUT. Its cleanup needs
ListObjectVersions, and was disabled. The cases of `test_s3.py` and `test_headers.py` were selected by
marker and name: none that is marked `fails_on_aws`, and none for ACLs, policies, versions, encryption,
lifecycle, tags, locks, CORS, POST, logging, Signature Version 2, or anonymous or presigned requests.

Of 233 cases, 180 passed at first, and 182 after the fix of repeated completions. None of the other 51
concerns a request that deedstore's client sends.

| Cases | Cause |
|---|---|
| 21 | Outside the subset, with 501: ACLs (6), versions (7), GET of one part (3), `If-None-Match` with an ETag on a write (2) or on a copy's source (2), ListMultipartUploads (1) |
| 8 | Outside the subset: checksums are not stored |
| 4 | Outside the subset: owners, a second account, an anonymous request |
| 9 | Header manipulation or non-ASCII text; the suite marks them as failing on Ceph too |
| 6 | Differences that remain: no bucket creation time, location name, ListBuckets pages or request ids, and 409 for creating one's own bucket again (2) |
| 3 | Differences that remain: ListObjects v1 encodes `Prefix`, a copy range beyond the source is InvalidArgument, and a completion may not repeat a part number |

No case was run against AWS S3.
