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

## Second attempt at 0.4 ms

**The target is missed by a factor of three.** These runs had a quiet machine with 32 AMD EPYC cores and no hardware
counters. The variants of a comparison ran at the same time, three times. A difference of 2% is at the limit of this method.
The script used to trace system calls while it measured CPU time, which added about 2%; now it does one after the other.

### Profile

A profile of 16,453 samples with DWARF stacks, on a loaded machine. Each sample counts for its innermost function of ours.

| Share | Where |
|---|---|
| 21% | The kernel: `sendmsg` 11 (with the receiver's TCP work on loopback), `epoll_pwait2` 7, `recv` 3 |
| About 11% | TLS |
| 4% | SHA-256 and CRC32C |
| 3% | libarchive's headers |
| 2% | Signing |
| 2% | The error replies of slot checks |
| The rest | Our code, protobuf and the allocator. No function has 2%. |

The allocator had 14% of a similar profile, mostly at its load of the next free block. A part takes 5.8 `recv` calls that
return data and 0.7 that return none, 5.4 `sendmsg`, 4.5 `epoll_pwait2`, 0.8 `ioctl` and 0.4 `getrandom`.

### Roofline

The cost of a part depends mostly on how many events one wake-up serves, and on how many parts share a segment:

| Case | CPU per part, us | Wake-ups | System calls |
|---|---|---|---|
| Six nodes at 133 parts/s | 1,304, 1,323, 1,377 | 4.5 | 20 |
| The same without merges and reads | 933, 873, 919 | 3.4 | 13 |
| Two nodes at 400 | 907, 866, 906 | 2.1 | 13 |
| One node at 800, which forwards nothing | 705, 666, 711 | 1.3 | 10 |
| Two nodes at 2,000, with a p99 of 261 to 1,143 ms | 538, 495, 521 | 0.3 | 8 |

So the target is below what this code takes with almost no wake-ups. At 133 parts/s a part causes about 1.4 client
requests, 1.7 store requests and 1.3 peer messages. That is 4.4 events at independent times, each with at least one
receive and one send, and most with their own poll: 13 system calls. Three wake-ups need fewer events, or delayed ones.
The kernel, TLS and checksums alone are 36% of 1,200 us, which is more than the target.

### Changes, each alone

| Change | CPU time saved in three runs | Decision |
|---|---|---|
| Read plain tar headers without libarchive | 6%, 1%, 2% | **Kept.** It accepts a strict subset, and a test compares it with libarchive after each change of a header byte. |
| `SHA256_Init` and our own HMAC instead of OpenSSL's providers | 1%, 0%, 3% | Rejected: it would bypass the FIPS provider. |
| Cold error branches, and no PLT | 1%, 1%, 0% | No gain |
| Sign with fewer allocations, and cache the timestamp | -3%, 1%, 1% | No gain |
| An inlined per-thread cache of freed blocks, using sized `delete` | 2%, 1%, 4% | Rejected: one wrong size in any library would corrupt the heap. |
| Huge pages for the heap | 1%, 0%, -2% | No gain |
| AES-128, and TLS buffers that are never released | 1%, 1%, 1% | Rejected: about 80 KiB per connection |
| Link the sampled functions next to each other | -3%, 1%, -3% | No gain |
| ThinLTO | 1%, 1%, -1% | No gain |
| ThinLTO with `-fprofile-use` and `-fsplit-machine-functions` | 6%, 8%, 4% | Not adopted: it needs two builds and a training run, and no test would run on the result. |
| The same with static protobuf, Abseil and libstdc++, and no PIE | 8%, 7%, 6% | Not adopted |
| Poll a transfer's progress after 250 ms instead of 10 | 1%, 1%, -1%; 1.5 system calls | Only a bound, since hedges need that progress. `TCP_INFO` could supply it on demand. |
| Each node pinned to one core | 9%, 8%, 4% | Not a default: its workers would share that core. |
| No repeated segments | 17%, 15%, 14% | Rejected: the publish p99 rises from 140 to 185 ms. |

We expected instruction cache misses to dominate, and so most from the layout of the code. That was wrong.

### Two designs with fewer wake-ups

The first sleeps until a minimum interval has passed since the last wake-up. The second puts the sockets of slot checks
and head reads into a second epoll set. The loop reads that set whenever it wakes for another reason, and at least once per
interval. `bench/alternatives/fewer-wakeups.patch` has both. The counts and latencies are medians.

| Design | CPU time saved | Wake-ups | System calls | Publish p50 / p99 | Resolve p50 |
|---|---|---|---|---|---|
| Neither | | 4.5 | 20 | 78 / 140 | 57 |
| Minimum interval of 1 ms | 4%, 0%, 1% | 5.9 | 23 | 78 / 144 | Not measured |
| Minimum interval of 3 ms | 25%, 22%, 22% | 2.6 | 17 | 88 / 188 | Not measured |
| Deferred checks, 2 ms | 0%, 2%, -3% | 4.9 | 25 | 77 / 139 | 59 |
| Deferred checks, 4 ms | 2%, 4%, 0% | 3.9 | 24 | 79 / 143 | 60 |
| Deferred checks, 8 ms | 4%, 5%, 0% | 3.6 | 23 | 78 / 141 | 60 |

The interval of 3 ms meets the target for wake-ups, but gives back all the latency that repeated segments gained. Deferred
checks delay each resolve, and with 4 ms they saved 2% on nodes at 400 parts/s. We kept neither. We did not build a loop on
io_uring: it would save system calls, but halving them saved only 4% before, and it would need epoll as a fallback.

### Result

`node_cpu.py --duration 10`, alternated five times with nothing beside it; the median and the range:

| Build | CPU per part, us | Wake-ups | System calls | Publish p50 | Publish p99 |
|---|---|---|---|---|---|
| 0.2.0 | 1,277 (1,077 to 1,300) | 6.5 | 33.8 | 92 (91 to 93) | 189 (181 to 192) |
| `e772151` | 1,280 (1,218 to 1,498) | 4.7 | 19.7 | 77 (77 to 78) | 140 (138 to 144) |

## The embedded node

`bench/library/run.sh express 'publish --parts 60000 --concurrency 400'`, alternated three times on the quiet machine:

| Build | Parts per CPU-second | Parts/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 0.2.0 | 9,650, 9,530, 10,040 | 13,900 to 14,200 | 24 | 36 to 44 |
| `f96b34a` | 5,630, 4,530, 5,970 | 7,000 to 8,700 | 43 to 54 | 67 to 77 |
| The same without repeated segments | 8,480, 8,680, 9,380 | 12,600 to 13,400 | 25 to 26 | 56 to 57 |

On this fast store and at this rate, repeats lower the throughput and raise the latency. A loaded machine hides that, because
a node that is short of CPU time repeats nothing. The remaining difference from 0.2.0 was not investigated.
