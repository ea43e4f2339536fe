# CPU time per part: cold wake-ups

## Problem

On the standard fleet, one to three of 30 machines get about 2.9 cores and need 3.8, of which the nodes take 2.4. Their callers decide the p99. The target was half
of the CPU time of 0.4.0 at 133 parts/s per node.

**That target is missed: this version takes 6% to 13% less than 0.4.0 on one machine, and 13% to 22% less on the fleet.** It began 10% above 0.4.0. Part of the
gain comes from fewer read proofs, connections and packs, which have their own entries.

## Method

The machine had 32 AMD EPYC cores, no hardware counters, and a load average of 20 to 70 from other work. The variants of a comparison ran at the same time, with
`bench/cpu/node_cpu.py`'s cluster. Equal builds differ by up to 6%, so smaller changes are given as their share of 9,000 to 15,000 samples. Valgrind could not count
instructions: under it, handshakes time out and take 90% of them.

## Why a part costs so much

A chase through 2,000 cache lines takes 6 ns a line when it is repeated, and 114 ns after a sleep of 1.5 ms. So each of a part's four or five wake-ups starts with
cold caches. Parsing one UUID took 8 us, because it ran through three libraries. The same node takes 450 us per part at 2,500 parts/s.

| Attempt to make a cold wake-up cheaper | Result |
|---|---|
| A last-in, first-out cache of blocks before mimalloc, with and without a prefetch of the whole block | No gain at 133 parts/s. On a leader, from 1% more to 5% less. |
| After each sleep, prefetch the 2,000 or 6,000 lines of code with the most samples | No gain: the prefetch costs what it saves. |
| Huge pages for the program, or for it and all libraries | No gain |
| Huge pages for the heap | 3% to 5% less in one series, and from 5% more to 7% less in another. Rejected: 16 to 27 MiB more per node. |

We expected most from the second and the third, since both gain a factor of four or more in the chase.

## Batches

What remains is to wake less often. [An earlier trial](node-cpu.md#two-designs-with-fewer-wake-ups) rejected a fixed interval, because it raised the latency of an idle
machine. A machine that lacks CPU time delays its wake-ups anyway, so `LoopLoad` derives the interval from the mean lateness of the loop's timers.

| Case | CPU per part, us | Publish p50 / p99, ms |
|---|---|---|
| Load average 45, no interval | 1,499; 1,449 | 125 / 330; 121 / 317 |
| A fixed 3 ms | 1,334; 1,374 | 118 / 307; 121 / 298 |
| A fixed 8 ms | 1,223; 1,249 | 123 / 311; 129 / 333 |
| Five nodes on one shared core, no interval | 1,199; 1,243 | 87 / 232; 102 / 580 |
| Four times the lateness, up to 6 ms | 1,074; 1,008 | 99 / 258; 92 / 201 |
| The same, up to 20 ms | 985; 1,037 | 90 / 238; 93 / 216 |

These runs with an interval also sent fewer GETs, and some repeated fewer bytes, because later replies look like a queue. That is part of their gain.

On the fleet, the mean lateness was 0.15 ms on machines with all their cores, 0.6 ms if other tenants took 1.4 cores, and 1.5 ms on the starved ones. A factor of four
would hardly affect the second group, so the factor is ten, from 4 ms to `batch-interval-ms`.

| 300 nodes at `7e1bcae8`, seconds 5 to 30 of one run each | CPU per part, us | Publish p50 / p99, ms |
|---|---|---|
| 0.4.0 | 1,808 | 140 / 2,492 |
| No interval | 1,568 | 108 / 327 |
| The interval; the shared table never split | 1,403 | 113 / 560 |
| The interval; three machines lost over four cores | 1,550 | 116 / 2,419 |

These runs differ in more than the interval, so they do not show its effect on the p99. It preceded 6% of the loops' iterations.

A pause only delays events that depend on each other. So there is none for a busy loop, for 4 s after batches have had fewer than 1.25 events each, and while
workers get 40 jobs a second. The first version lacked the last rule, and a publish of 1 GiB on the loaded machine fell from 0.6 GB/s to 0.35 in four of six runs.

## Other changes

| Change | Its own gain |
|---|---|
| I/O threads need 0.3 s of load instead of 40 ms, and handshakes do not count | From 0.22 jobs per part to none. On the fleet, from 33,000 a second to 5 while the shared table is split. |
| An outcome is written without a JSON tree | From 1.4% of the samples to 0.3%, and one job less on a busy node |
| Request targets are split without Abseil and decoded only if they have a `%` | From 0.9% to 0.2% |
| Operation ids are parsed and printed in one pass | From 0.6% to 0.1% |
| One HMAC context per thread, and kept signatures for a second's identical GETs | From 2.6% to 1.1%, against 0.4.0 in the same run |
| Hash tables for credit windows, demand, peers and positions | About 0.4%. The fleet's profile had 1.5% in such trees, and was not repeated. |
| `vzeroupper` after ISA-L | Not measured here, since it affects Intel processors. An earlier study on one found 1% to 4%. |

A TLS handshake costs about 3 ms on these machines, whose OpenSSL configuration prefers P-384, and handshakes were 14% of the fleet's profile. Nodes follow the
system's configuration, so the remedy is fewer connections.

## Result

Six nodes at 800 parts/s, `f439c4a6` beside 0.4.0, at load averages of 45, 50 and 55:

| Per part | 0.4.0 | This version |
|---|---|---|
| CPU time, us | 1,529; 1,566; 1,487 | 1,431; 1,433; 1,297 |
| System calls | 22.9; 22.0; 17.5 | 15.4; 13.8; 12.8 |
| Wake-ups | 4.3; 4.0; 3.1 | 3.4; 3.3; 1.9 |
| Publish p50 / p99, ms | 81 / 146; 86 / 154; 99 / 210 | 86 / 220; 90 / 186; 102 / 222 |

Most of the saved system calls are `ioctl` calls, which an earlier change had removed. A higher p99 was there before these changes: 290 against 142 ms in the first pair of runs. Without batches, one more pair took 1,518 us in both versions,
of which this one sent a third more bytes to the store.

What is left is flat. Sending and encrypting are 19%, receiving 8%, polling 7%, hashing 4%, and the allocator 10%. The largest known steps are a profile-guided build
(6% to 8%), our own TLS records (an estimated 3%), and an arena for a part's manifest (under 1%).

## One busy node

**The targets of 12,000 reference parts/s, and of 26,000 small parts on one leader, are missed.** The loaded machine could not run those rates, so these are the loop's
CPU times. At 2,500 reference parts/s it takes 180 us per part, which allows about 5,500. A leader of 8,000 small parts/s takes 60 us, which allows about 16,000; a ninth
of those parts came from its own clients.

| Remedy | The loop's utilization at 2,500 parts/s | Jobs per part |
|---|---|---|
| None | 45%, 46% | 5.8 |
| The loop reads the heads of plain HTTP itself | 47%, 47% | 4.3 |
| It also writes small responses | 49%, 49% | 2.9 |

The allocator's cache above did not help either. The loop's time is in the handlers and the coroutines of a call, so the next step is still to run those on several loops.

## One large file

**The target of 2 GB/s is missed.** `large_file.py` had measured its emulator, whose one thread computes ETags at 0.7 GB/s. It now gives that eight.

| Load average 37, GB/s | Publish | Read |
|---|---|---|
| 0.4.0 | 0.63, 0.88, 1.18 | 0.57, 0.70, 0.82 |
| This version, before the last two changes | 0.66, 0.89, 0.86 | 1.12, 1.09, 1.17 |

The stream's thread spent most of its time on one copy and its page faults. The hashing threads now make that copy. At a load average of 60, the body was then received in
1.16 to 1.30 s instead of 1.40 to 1.55. A `buffer-limit` of 2 GiB changed nothing, and blobs do not pass through the log's window. Each piece of 2 MiB still waits for several
wake-ups. The last blobs take another 0.3 s under the `s3` model, so 2 GB/s would need a body that arrives at 4.5 GB/s.
