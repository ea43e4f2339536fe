# 73afa047 (main) against e178afc (0.4.0) on one idle machine

Hardware: an idle virtual machine with 32 AMD EPYC cores and 128 GiB. Release builds. The nodes of both versions run under main's scripts, generator and emulator (`s3` model).
Three runs each, alternated, listed in order. Latencies are p50/p99 in ms; costs are dollars per million parts without clients' reads.
Nodes have default settings, except `--gc-retention=20`. `BIN` is a version's `build/release/bin`.

## Targets with 12 to 40 nodes

Seeds 8101 to 8103. The virtual CPUs waited for the host (`vcpu_wait_s`) for 1.9, 3.2, 11.7 s (0.4.0) and 12.5, 2.2, 4.2 s (main) in runs of 175 s.

```sh
bench/targets/measure_targets.py BIN --cases reference --seeds S --warmup 25 --duration 15
bench/targets/measure_targets.py BIN --cases one-table --seeds S --warmup 20 --duration 12
bench/targets/measure_targets.py BIN --cases brownout --seeds S --warmup 12 --duration 8
bench/targets/measure_targets.py BIN --cases saturated-store --seeds S --warmup 12 --duration 8
BIN/deed cluster up --dir Z --nodes 40 --gc-retention 20 --in-memory --zonal-logs    # main's deed-emulator is copied into BIN
deed bench --dir Z --json --seed S --warmup 20 --duration 8 --verify-parts 1000 --settle-timeout 15 --verify-timeout 20
```

None of the 30 measurements had a violation, an error, a failed read, or an unresolved, shed or aborted operation. The generator kept up in all.
Each checked 61,000 to 204,000 operations and read 1,000 surviving parts.

| Case | Figure | 0.4.0 | main | Target |
|---|---|---|---|---|
| reference, 32 nodes, 4,267/s | Parts/s | 4,249, 4,250, 4,265 | 4,256, 4,255, 4,258 | |
| | Publish | 82/194, 78/170, 80/194 | 82/140, 81/136, 83/144 | 75/125: MISSED |
| | Shared table | 146/238, 93/275, 149/237 | 85/132, 82/135, 85/141 | |
| | Merge | 131/638, 120/555, 129/647 | 124/233, 123/227, 127/239 | |
| | Resolve | 60/109, 57/105, 57/106 | 44/94, 43/88, 43/90 | 30/70: MISSED |
| | Read, after the resolve | 29/103, 27/103, 27/103 | 28/99, 28/94, 28/99 | |
| | Cost | 1.99, 2.01, 2.03 | 0.79, 0.74, 0.80 | 0.70: MISSED |
| | Nodes' cores; shards | 5.6, 5.4, 5.7; 5, 4, 13 | 4.5, 4.2, 4.8; 1 | |
| one-table, 12 nodes, 1,600/s | Parts/s | 1,610, 1,601, 1,609 | 1,616, 1,601, 1,607 | |
| | Publish (all to the shared table) | 143/223, 139/217, 142/226 | 87/146, 88/147, 88/149 | p50 85: MISSED. p99 150: met |
| | Merge | 437/708, 428/665, 435/675 | 140/237, 140/250, 136/236 | p50 300: met |
| | Resolve | 56/105, 56/100, 57/100 | 47/104, 46/103, 47/101 | 30/70: MISSED |
| | Read, after the resolve | 28/110, 27/102, 28/108 | 28/100, 27/103, 27/107 | |
| | Cost | 2.40, 2.44, 2.43 | 0.51, 0.52, 0.51 | 0.70: met |
| | Nodes' cores; shards | 2.8, 2.8, 2.9; 12 | 1.4, 1.4, 1.4; 1 | |
| brownout, 32 nodes, 4,267/s | Parts/s | 4,249, 4,210, 4,272 | 4,247, 4,223, 4,261 | |
| | Publish | 151/359, 145/273, 146/279 | 144/274, 145/282, 145/275 | p99 250: MISSED |
| | Shared table | 247/704, 139/255, 142/259 | 136/252, 144/262, 137/234 | |
| | Merge | 236/1,107, 218/439, 223/442 | 218/439, 211/434, 214/443 | |
| | Resolve | 112/212, 110/205, 112/209 | 82/170, 83/180, 82/169 | |
| | Read, after the resolve | 53/209, 54/218, 54/213 | 54/196, 53/212, 53/205 | |
| | Cost | 1.21, 1.17, 1.17 | 1.26, 1.18, 1.24 | Slightly WORSE |
| | Nodes' cores; shards | 5.1, 4.7, 4.9; 4, 1, 1 | 5.1, 4.6, 4.6; 1 | |
| saturated-store (one emulator thread), 32 nodes, 4,267/s | Parts/s | 4,650, 4,270, 4,272 | 4,275, 4,262, 4,264 | |
| | Publish | 1,063/3,078, 1,292/3,192, 1,102/2,998 | 107/343, 105/286, 106/304 | |
| | Shared table | 1,876/3,744, 2,127/3,765, 1,941/3,585 | 117/394, 108/263, 106/305 | |
| | Merge | 1,222/5,389, 1,438/5,623, 1,457/5,893 | 166/494, 158/439, 161/460 | |
| | Resolve | 404/655, 441/741, 422/668 | 49/200, 47/184, 49/168 | |
| | Read, after the resolve | 316/540, 361/596, 357/534 | 35/153, 34/139, 35/132 | |
| | Cost | 0.62, 0.74, 0.75 | 1.23, 1.18, 1.24 | WORSE |
| | Nodes' cores; shards | 5.5, 5.2, 5.4; 23, 16, 25 | 4.5, 4.3, 4.3; 1 | |
| Zonal logs, 40 nodes, 5,333/s | Parts/s | 5,300, 5,340, 5,354 | 5,304, 5,339, 5,353 | |
| | Publish | 22/52, 22/51, 22/50 | 20/34, 19/33, 19/33 | p99 40: met |
| | Shared table | 41/60, 41/59, 40/57 | 20/34, 20/34, 20/32 | |
| | Merge | 35/181, 35/183, 36/175 | 31/58, 31/60, 31/58 | |
| | Resolve | 27/84, 27/80, 27/81 | 25/60, 24/61, 24/61 | 30/70: met |
| | Read, after the resolve | 5/13, 5/13, 5/15 | 5/13, 5/14, 5/14 | |
| | Cost, as `deed bench` reports it | 2.12, 2.11, 2.08 | 1.27, 1.24, 1.28 | |
| | Node CPU per part, us | 1,471, 1,462, 1,538 | 1,367, 1,257, 1,331 | |

The brownout and saturated-store measurements cover seconds 12 to 20 of the load, so they do not show a steady state.

## CPU, guarded inserts, one leader and a large file

A second machine of the same kind. Seeds 8201 to 8203 (`node_cpu.py` and `large_file.py` have no seed option).
`vcpu_wait_s` was 0.01, 0.02, 0.01 (0.4.0, runs of 21 s) and 1.95, 2.82, 0.29 (main, runs of 83, 82 and 53 s).

```sh
bench/cpu/node_cpu.py --node-bin-directory BIN --duration 5 --store-threads 2
bench/targets/measure_targets.py BIN --cases guarded-8000 --seeds S --warmup 8 --duration 8    # main only
bench/targets/measure_targets.py BIN --cases one-leader --seeds S --warmup 8 --duration 8      # main only; seeds 8201 and 8202
bench/cpu/large_file.py --node-cores 0-7 --runs 2                                              # main only; once
```

No run had a violation or an unresolved operation. guarded-8000 and one-leader had no error and no aborted operation; `node_cpu.py` does not print those counts.
guarded-8000 checked 153,000 operations and read 250 parts in each run; one-leader checked 371,000 and 362,000 and read 91. `large_file.py` compared every byte.

| Case | Figure | 0.4.0 | main | Target |
|---|---|---|---|---|
| CPU, 6 nodes, 800/s, TLS store | us per part, seconds 6 to 11 | 1,139, 1,168, 1,178 | 1,176, 952, 1,128 | Half: MISSED (medians: 3% less; the ranges overlap) |
| | System calls per part | 24.2, 23.6, 24.2 | 18.9, 18.8, 18.7 | |
| | Wake-ups per part | 5.3, 5.3, 5.3 | 4.6, 4.8, 4.7 | |
| | Page faults per part | 2.7, 2.4, 2.7 | 3.8, 2.5, 2.7 | |
| | Publish, seconds 6 to 17 | 78/142, 77/140, 78/148 | 76/138, 78/148, 77/146 | |
| | Resolve | 58/109, 57/104, 56/107 | 43/85, 41/89, 43/88 | 30/70: MISSED |
| guarded-8000, 12 nodes | Parts/s | | 7,965, 7,959, 7,984 | 8,000 offered: met |
| | Publish | | 79/164, 77/129, 77/122 | p99 200: met |
| | Merge | | 124/260, 114/223, 116/213 | |
| | Resolve | | 51/101, 52/104, 48/91 | |
| | Cost | | 0.11, 0.11, 0.11 | |
| | Failed reads; shed | | 0; 0 | |
| | Nodes' cores; shards | | 5.1, 5.2, 5.1; 1 | |
| one-leader, 300 nodes, two runs | Parts/s | | 13,743, 12,819 | 26,000 offered: MISSED (overloaded) |
| | Publish | | 5,089/14,975, 5,462/14,689 | |
| | Merge | | 6,409/15,197, 6,374/14,735 | |
| | Resolve | | 981/12,105, 639/12,070 | |
| | Cost, under overload | | 0.06, 0.07 | |
| | Failed reads; shed | | 22,837, 21,860; 95,109, 100,184 | |
| | Cores of nodes; emulator; generator | | 7.8, 8.3; 0.5, 0.5; 3.7, 3.8 | |
| 1 GiB file, node on 8 cores, first and second file | Publish, GB/s | | 0.65, 1.00 | 2: MISSED |
| | Read, GB/s | | 1.19, 1.10 | 2: MISSED |
| | Node CPU s: publish; read | | 3.04, 2.66; 2.67, 2.22 | |

In one-leader, the generator reported that it kept up (`is_valid`), and the processes used about 12 of the 32 cores on average. The cause of the overload was not examined.
The load started at its full rate on a new cluster and the measurement covers seconds 8 to 16, so these runs do not distinguish a start-up backlog from the leader's capacity.

## Not measured

For lack of time: a third run of one-leader; further runs of `large_file.py`; 0.4.0 in guarded-8000, one-leader and `large_file.py`;
one node on 8 cores at 4,000, 7,000 and 10,000/s; `tests/e2e/time_reads.py`. Commits after 73afa047.
