# Handover on shutdown, and the memory of large transfers

All figures are from one 32-core AMD EPYC machine that was compiling at the same time (load average 20
to 110), with the emulator's `s3` latency model.

## Handover

A node that exited checkpointed and sealed its log, and each namespace then waited for its next writer
to notice, claim, load and bind. No request failed, but every namespace of the node was without a
leader for the whole of that sequence.

| Option | Assessment |
|---|---|
| Release everything, then ask peers | Not built. The load is inside the gap, and grows with the namespace. |
| Send the state to the successor over the peer connection | Not built. It is a second way to load a namespace, which S10 and S11 would have to cover. |
| Ask a peer to run an ordinary takeover, loading before it asks for the release | Chosen. It adds no safety rule, and its claim keeps other writers from loading too. |

`deed bench` on 8 nodes for 20 s, each node restarted once, 2.3 s apart. "Seal only" is the same
binary without the handover call. The preload was not measured by itself.

| Restart | Publish p99 of each run, ms | Maximum, s | Time to exit, s |
|---|---|---|---|
| None | 205, 212 | 0.28, 0.33 | |
| Handover | 359, 2,724, 533, 371, 301 | 0.95, 3.91, 1.13, 0.85, 0.84 | 1.5 to 2.4; once 3.8 |
| Seal only | 997, 1,986 | 1.83, 2.81 | 0.7 to 1.3 |
| SIGKILL | 1,546 | 2.14 | |

The slow handover run was not explained. Its median was high too, and the seal-only run right after it
was twice as slow as the first, which suggests that the machine was starved; generator lag was not
recorded for it.

With 64 handovers at a time, 899 of 1,001 namespaces moved to two peers within the 10 s limit. The limit
is now 64 per peer, for up to 8 peers; all 1,001 then moved, and the node exited after 7.1 s.

The successor is the peer that leads the fewest namespaces, which in a rolling restart is the one that
restarted last. It need not write to the namespace, so a table with one writer pays for forwarding
afterwards. Moving a namespace to its main writer is not built.

## Memory

40 concurrent publishes of 40 MiB, and then 40 concurrent reads, took a node to 760 to 830 MiB.

The first guess was the read budget, which counted a batch once although the store's reply and the
output coexist. That was the smaller part: 440 to 460 MiB were still resident when the publishes had
ended and no read had begun. Sixteen pooled threads allocate an upload's 64 KiB blocks, the node's
thread frees them, and mimalloc returns such blocks only to the thread that allocated them, which was
idle.

| Variant | Resident after the publishes, MiB | Peak of the reads, MiB | Time of the reads, s |
|---|---|---|---|
| Before (3 runs) | 442 to 461 | 760 to 829 | 1.5 to 2.2 |
| mimalloc with page reset and no decommit delay | 299 | 597 | 4.3 |
| glibc's allocator | 331 | 628 | 1.6 |
| glibc's allocator, mmap from 256 KiB | 296 | 585 | 6.9 |
| Chosen: one thread per large upload, and replies in the budget (3 runs) | 253 to 277 | 317 to 341 | 2.4 to 3.1 |

The two changes were measured only together. The reads were 13% and 48% slower in two back-to-back
pairs, probably because at most about 15 batches of the 40 streams now wait for the store at a time.
The publishes' own peak, 390 to 480 MiB, is unchanged.

## Manifests of pinned versions

A read of one file of a part with 100,000 files took 98 ms (median of 30), for the resolve and the
decoding. With `?version=` and the manifest cached it takes 32 ms, which is the one GET. Entries last
for 10 s, so that the retention period is overrun by no more than that, and then only with right bytes.

## Durations of the commands

| Command | Size | Time | Ten times the size |
|---|---|---|---|
| `deed du` | 100 namespaces of 3,000 parts | 1.8 s | 11.6 s with 1,000 namespaces |
| A scrape of `/metrics` | The same | 21 ms | 50 ms |
| `deed status` | 3 nodes | 0.8 s | 1.0 s |
| `deed rotate-secret` | 3 nodes under load | 1.5 to 1.8 s | 1.7 to 2.1 s |
| A reload | 100 tokens | 3 ms | 6 ms |

These are from `bench/operations/measure_commands.py du:100:3000 du:1000:3000 rotate:3:3 rotate:30:3 reload:100 reload:1000`, one run
on the emulator's `s3` model. All processes shared a 32-core AMD EPYC machine with other work, at a load average of 100 to 170.

With three rotations of the peer secret in 20 s at 400 parts/s, the slowest publish took 0.3 s on 3 nodes and 2.1 s on 30, and none was unresolved.

## Latency during rolling restarts

`bench/operations/measure_operations.py none SIGTERM SIGKILL` measures the publish latencies of 8 nodes at
1,067 parts/s on the emulator's `s3` model, while each node restarts once, 2.3 s apart, with no load balancer.
All processes shared a 32-core AMD EPYC machine with other work, at a load average of 31 to 40. No run left an
operation unresolved.

| Restart | Runs | p99 | Maximum |
|---|---|---|---|
| None | 3 | 188 to 191 ms | 0.3 s |
| SIGTERM | 5 | 285 to 372 ms | 0.8 to 1.1 s |
| SIGKILL | 3 | 934 to 1,182 ms | 1.4 to 2.7 s |
