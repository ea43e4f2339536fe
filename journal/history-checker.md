# The history checker and the load generator

## Problem

A 5-minute reference run has about 15 million operations, and every answer must be checked. Transactions, listings and
snapshots span names, so linearizability does not decompose by name, and one search over the whole history is exponential in
the several thousand calls that are open at once. A false alarm is as costly as a miss, because the simulator runs the same
checker on every seed.

## Options

The first three were considered and not built.

| Option | Why not |
|---|---|
| One global search | Exponential, as above. |
| A search per name only | It accepts a listing that has both names of a concurrent rename: each name alone is linearizable. |
| A dependency graph from versions | Absence has no version, and an unconditional write does not reveal its predecessor. Lost parts and unjustified refusals need exactly those edges. |
| A search per name, then a graph of the orders that each name forces | Chosen. |

The search keeps the graph of configurations that it reached. A backward pass marks those on a complete linearization, and a
replay finds each pair of concurrent events that has one order on all of them. An unresolved operation that never takes effect
counts as last. A topological pass over these precedences then finds a cycle, or a chain against real time. This is sound but
not complete: it does not combine the open choices of several names.

A page says that every unlisted name in its range is absent, which is quadratic if taken literally. A name needs only the
pages and drops that overlap its writes, and those up to the first that leaves it absent.

## Measurements

On a 32-core AMD EPYC virtual machine that other builds and tests kept at a load average of 20 to 60, so single runs, and
slower than on an idle machine. `ninja history_benchmark && history_benchmark`, 15 million operations:

| Version | CPU to generate and add | CPU to check | Peak memory |
|---|---|---|---|
| Names sorted per namespace, pages found by a sweep | 110 s | 54 s | 4.5 GiB |
| Names in order of first use, pages in a segment tree; hashes kept in the string sets | 83 s | 18 s | 4.8 GiB |

The first version spent over half of its check in the projection, whose reads of the tables were random. The order changes
only the check, and the kept hashes mainly the adding, which runs on its own thread during the load.

The checker accepts 5,000 random legal histories from a reference model with up to 12% unresolved operations.

## The generator

Measured against `bench_mock_cluster`: 300 HTTP servers in one process that answer after 100 ms.

| Run | Result |
|---|---|
| 10,000 parts/s with reads, 4 threads | Full rate, lag p99 0.6 to 1.3 ms, 2.2 to 2.5 cores. |
| 10,000 parts/s with reads, 2 threads, under `perf` | Collapsed: lag p99 545 ms. Hence the default of one thread per 2,500 parts/s. |
| 40,000 parts/s without reads, `--discard-bytes`, 16 threads | Full rate for 4 s, lag p99 1.8 ms, publish p99 104.6 ms, 7.5 cores. |

The profile is flat: 29% in `sendmsg`, which includes the loopback delivery, 14% generating bytes, 9% in `epoll_wait`, 8% in the
allocator. Generating bytes was expected to be the main cost and is not. Threads own ranges of nodes, not of tables, so that
a node's writes use one connection pool.

What failed, all at 40,000 parts/s:

- Without a bound on connections, the run retried 498,000 calls and committed a sixth of the rate. The likely cause is the
  limit of 20,000 descriptors, because a failed connect marks a node as down. Connections are now bounded by that limit,
  and calls that wait for one are counted.
- The mock was the bottleneck three times: with one mutex, when it kept all bytes, and under mimalloc, where its 300 threads
  waited for the kernel's `mmap_lock`. The run above used glibc's allocator with `MALLOC_TRIM_THRESHOLD_=4000000000`,
  `MALLOC_MMAP_THRESHOLD_=32000000` and `MALLOC_TOP_PAD_=64000000`.
