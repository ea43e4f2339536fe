# Targets of one node: CPU time, rates and reads

[The later runs on an idle machine](one-machine-release.md) supersede the figures on this page.

Unless a row says otherwise, the machine had 32 AMD EPYC cores and a load average of 44 to 80 from other work. *Idle* refers to [the alternated runs on an idle machine](one-machine.md), before the last changes.

| Target | Figure | Method | Result |
|---|---|---|---|
| Half the CPU time per part of 0.4.0 | 1,297, 1,292 and 1,166 us, against 1,418, 1,454 and 1,362: 9% to 14% less. The publish p99 was 152, 162 and 180 ms, against 145, 147 and 154. | `node_cpu.py --warmup 15 --duration 8 --store-threads 2`, three concurrent pairs | **Missed** |
| 12,000 parts/s on 8 cores | The loop takes 211 us per part at 2,000 parts/s, which allows about 4,700. The highest rate itself was not measured. | The loop's CPU time, one run | **Missed** |
| One file of 1 GiB at 2 GB/s | Idle: a publish at 0.70 to 0.96 and a read at 0.88 to 1.15, against 0.56 to 0.80 and 0.57 to 0.77 | `large_file.py` | **Missed** |
| A resolve in 30 / 70 ms | 47 / 93, 47 / 98 and 48 / 104, against 62 / 118, 62 / 116 and 65 / 115 | The pairs of the first row | **Missed** |
| A small read by name in 40 ms | 51 and 57, against [90](read-proofs.md#real-processes) | `time_reads.py`, two runs | **Missed** |
| A resolve or listing at a revision in 2 ms, without a store request | 2.7 and 2.1; 3.8 and 4.7. The read sends no proof. | The same runs; `MinRevisionTest` | **Missed** on this machine |
| A repeated scan without a GET, at 80% of the disk's rate | No GET. 2.66 GB/s, and 2.37 after a restart, against 2.11 for direct reads and 3.64 for buffered reads of whole files. | `deed-library-bench disk --parts 8 --part-bytes 128MiB --concurrency 4`, one run, beside [three earlier ones](disk-cache.md#measurements) | Met against direct reads; **missed** against buffered ones |
| Idle downloads need no reset | [No reset among 200](bugs/merge_streams_are_disconnected.md) | `test_idle_downloads.py` | Met, except for archives |
| TSan with several threads under faults | No report in three runs of `IoThreadsUnderFaultsTest`, and one of `net_test` | Both are part of `./run sanitize` | Met. One loop hands its transfers to I/O threads; there are no further loops. |
| Every call through every interface, and the worst gap fixed | [28 calls at two sizes](interface-timings.md). `deed fetch` fell from 2,196 to 389 ms, and an embedded resolve from 795 to 434. | `time_interfaces.py` | Met. The embedded command remains the slowest. |

## Bottlenecks and remedies

| Missed target | Measured bottleneck | Remedies, each with its own result |
|---|---|---|
| CPU time | [Cold caches](cpu-per-part.md#finding): a publish misses 16,600 lines of code, spread over all layers. | A smaller `Status`: 7% fewer lines. Fewer coroutines and format calls: 4%. `-Os`, static libraries and a cache of frames: no gain. [Earlier](node-cpu.md#changes-each-alone): no repeats 15%, a profile-guided build 6%, and batched wake-ups 22%, which only a starved machine uses. |
| Highest rate | The one loop, which runs the handlers and the state machine. At 2,000 parts/s it has 211 of the node's 540 us. | I/O threads: 303 us without and 225 with them, in one concurrent pair. The smaller code: 219 to 211. [Heads and small responses on the loop](cold-wakeups.md#one-busy-node): no gain. Handlers on several loops were not built. |
| Publish of 1 GiB | [One stream in pieces of 2 MiB, and then 0.3 s for the last blobs](cold-wakeups.md#one-large-file), of the 0.54 s that the target allows. The node needs 2.3 s of CPU time, half of it in libcrypto. | Copies on the hashing threads: the body arrives in 1.16 to 1.30 s instead of 1.40 to 1.55. Large pieces are received on a transfer thread at once: the loop's time falls from 0.29 to 0.35 s to 0.25 to 0.29. A larger buffer: no gain. |
| Read of 1 GiB | The loop needed 0.58 to 0.65 s, more than the target allows, since it decrypted and sent until it counted as busy. What remains is 1.7 to 2.2 s on the threads: libcrypto 23%, socket calls 26%, page faults 12%. | Large transfers go to a thread at once: the loop needs 0.27 to 0.33 s, against 1.14 to 1.43 in 0.4.0. The total is unchanged, and that of 0.4.0 was 1.6 to 2.1 s. Without the block cache it is 1.45 to 1.87 s, and with huge pages 1.69 to 2.25; neither was kept. |
| Resolve | The slowest of the four GETs of a proof, after a wait for its round. A single GET has a p99 of 100 ms. | [Rounds at once](read-proofs.md#starting-and-hedging-a-proof): 55 to 37.5 ms, simulated. Two rounds: 32 ms, and three: 30 / 89. [Both were withdrawn](read-proofs.md#sharing-rounds-again), since their GETs cost the fleet too much CPU time. |
| Read by name | The same proof: the resolves of those runs took 45 and 49 ms. | [Reading beside the proof](read-proofs.md#real-processes), with two rounds: 90 to 48 ms, when a resolve fell from 58 to 36. Asking the leader itself: 51 / 96 ms instead of 57 / 152. |
| Reads at a revision | Wake-ups on the loaded machine. A request that the node rejects at once took 1.7 and 2.8 ms from the same client. | Omitting the proof: 49 to 3.8 ms. Asking the leader itself, which saves the hop as a follower does: 2.3 and 2.2 ms, no more than the rejected request. |
| Disk cache | Probably the size of the requests: from the page cache, the scan reaches [5 to 8 GB/s](disk-cache.md#measurements). | `POSIX_FADV_SEQUENTIAL`: 2.37 GB/s. 48 threads: 2.88. Buffered reads had 4.9 and 5.4 in those runs. |
