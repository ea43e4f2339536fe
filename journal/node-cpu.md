# Connections, TLS threads and CPU time of real nodes

## Problem

In [the standard fleet](standard-fleet.md), the shared table's leader fell behind, and the overload then sustained itself
with 23,000 new TLS connections a second. Nothing showed which stage caused a run's tail. A part cost several times the
target of 0.4 ms of CPU time.

## Method

`bench/cpu/node_cpu.py` runs six nodes and the emulator with TLS on one machine. The fleet runs had 30 nodes on three
machines and the store on three more. All were virtual machines with 8 AMD EPYC cores, which differed by up to 30% in CPU
time per part, so compare only within a row. *Before* is a build of the admission controller just after `dc8ad01`. Neither
build has placement by load. The machines had no hardware counters and no kernel TLS.

## Connections

| Cause of new connections | Decision |
|---|---|
| A full pool evicted an abandoned request for each new one | The request keeps its connection until its response arrives. Evictions are 50 ms apart, so a pool still leaves dead connections. |
| An abandoned request was closed after 2 s | After 10 s, unless it still transfers a body. |
| Any response that was 0.5 s late closed the idle connections | Only if no connection that was open at its start has received a response since. |
| Peer connections | No change. They are never closed while idle, so the 790 a second were first contacts among 300 nodes. |

We rejected a limit on the rate of all new connections: a proxy that closes each connection would then limit the requests.

One fleet run each, before the third change. Their machines were short of CPU time, and the bare PUT's healthy p99 was 630
to 690 ms, so these are overloads:

| 30 nodes, per second: opened, evicted, closed as suspect | Before | After |
|---|---|---|
| No event | 213, 0, 154 | 44, 0, 10 |
| Brownout | 203, 0, 183 | 81, 0, 64 |
| Slow store path of one machine | 457, 140, 243 | 266, 24, 150 |

The remaining suspect connections led to the third change. No fleet ran with it. Three nodes at 150 parts/s on a busy
machine, with `--faults`, opened these connections a second in two runs. The first and last builds were unoptimized and
had placement by load.

| Faults | No change | The first two | All three |
|---|---|---|---|
| Eight times the latency | 18.1, 21.2 | 12.8, 10.9 | 1.3, 1.3 |
| Brownout | 5.5, 4.4 | Not run | 5.3, 5.0 |

The brownout resets connections and sends 5xx responses, both of which still close connections.

### On 300 nodes

The first run with these changes collapsed for other reasons, with 3,000 new connections a second instead of 23,000. It
showed two more faults. Their fixes have unit tests, and were not measured alone.

- 2,300 of those connections replaced evicted ones, although the store was answering. Now only a suspect one is evicted.
- Takeovers sent 50,000 GETs a second through the connections of the logs. `store.slot_wait` had a p99 of 7.9 s, and a
  control PUT of 8.4 s, so healthy logs stalled too. Now a node's own log has separate connections.

## One leader

A transfer thread runs each TLS handshake, encrypts and sends each write of 1 MiB or more, and computes the CRC32C of each
body of 2 MiB or more. It borrows the connection's `Channel`, and the reader waits meanwhile, so no lock is needed.
Receiving stays on the loop, since input arrives in pieces that would not repay a wake-up. The figures include the next
section's changes.

| All parts in one table | Before | After |
|---|---|---|
| 800 parts/s, six nodes: utilization of the leader's thread | 57%, 52% | 39%, 34% |
| The same: publish p99, ms | 156, 154 | 172, 137 |
| 4,000 parts/s, six nodes: utilization | 78%, 74% | 67%, 60% |
| The same: publish p99, ms | 430, 300 | 358, 309 |
| 4,000 parts/s, 30 nodes, one run: utilization | 75% | 70% |
| The same: p50 / p99, ms | 178 / 428 | 131 / 321 |
| The same: repeated bytes, MB/s | 46 | 83 |

The stage histograms attribute the p99 of 321 ms. A segment's PUT has a median of 99 ms, against 69 for a bare PUT, since
it has about 3 MB. So `log.commit_wait` has a p99 of 213 ms. A quarter of the operations first wait for `operation.pack`,
with a median of 91 ms and a p99 of 231. The thread contributes little: `loop.iteration` has a p99 of 2.6 ms, and
`peer.transit` of 25 ms. A lower p99 needs more logs for the table, not a faster thread.

## CPU time per part

**Roofline.** At 133 parts/s, a minimal server that hashes, batches and replies took 190 us per part and 1.5 wake-ups,
without TLS, forwarding or reads. The reference workload adds 120 KB of TLS output per part, 1.5 store requests, and 0.7
peer calls. In the profile, cryptography, checksums, copies and socket calls were 36% of 1,400 us. That is above the
target by itself, so the target needs fewer requests and repeated bytes per part, which fewer logs give.

Each row is pairs of runs at the same time on one machine, at 800 parts/s:

| Change | CPU per part, us: without / with | Result |
|---|---|---|
| epoll instead of Asio's reactor, with the changes above | 1,712 / 1,611; 1,606 / 1,594; 1,662 / 1,592; 1,597 / 1,493; 1,562 / 1,537 | 4% less. System calls fell from 33 to 18, and wake-ups from 4.1 to 3.7. |
| A last-in, first-out cache before mimalloc | 1,946 / 1,933; 1,848 / 1,871; 1,452 / 1,428; 1,401 / 1,348 | 1% less; rejected |
| tcmalloc | 1,727 / 1,611; 1,600 / 1,603 | Inconclusive; rejected |
| mimalloc never returns memory | 1,489 / 1,506; 1,539 / 1,524; 1,490 / 1,503 | No gain |
| Huge pages for the heap (one pair, on a busy machine) | 1,355 / 1,371 | No gain |

The first row has three changes that we did not measure separately. Asio's `async_wait` calls `epoll_ctl` for each wait,
and each posted handler polls again; `Poller` registers a socket once. An idle connection is checked by its events instead
of a `recv`. The progress of a request is not polled while it only awaits its response.

We expected more from half the system calls, and from the allocator, whose load of the next free block was 8% to 12% of the
samples. Neither helped, and no function of ours has more than 1%. We infer that the time is cache misses after each
sleep: the same code takes half the time per part at 4,000 parts/s, with 0.8 wake-ups and 9 system calls. Delaying
wake-ups would batch more, but adds latency at every hop, and was not tried.
