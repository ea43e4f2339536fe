# Version 0.5.0 against 0.4.0 on one idle machine

*Main* is `4d569109`, and 0.4.0 is `e178afc`.

Hardware: an idle virtual machine with 32 AMD EPYC cores and 128 GiB. Release builds. Both versions use main's generator and emulator (`s3` model).
Three runs each, alternated, in order; seeds 7301 to 7303 (`node_cpu.py` has no seed option). Latencies are p50/p99 in ms; costs are dollars per million parts without clients' reads.
Nodes have default settings, except `--gc-retention=20`, which `measure_targets.py` always sets. Most measurements last 10 s instead of 20. The host delayed the CPUs by 48, 60, 9 s (0.4.0) and 17, 6, 8 s (main) in runs of 4 minutes.

```sh
bench/targets/measure_targets.py BIN --cases reference --seeds S --warmup 20 --duration 20
bench/targets/measure_targets.py BIN --cases one-table --seeds S --warmup 20 --duration 10      # also brownout
bench/targets/measure_targets.py BIN --cases guarded-8000 --seeds S --warmup 10 --duration 10
BIN/deed cluster up --dir Z --nodes 40 --gc-retention 20 --in-memory --zonal-logs               # main's deed-emulator is copied into BIN
deed bench --dir Z --json --seed S --warmup 20 --duration 10 --verify-parts 1000 --settle-timeout 15 --verify-timeout 20
bench/cpu/node_cpu.py --node-bin-directory BIN --duration 5
bench/cpu/large_file.py --node-bin-directory BIN --runs 2
```

Checked answers: no run of `deed bench` had a violation or an error. Each checked its whole history (57,000 to 204,000 operations) and read 1,000 surviving parts (250 in guarded-8000;
up to 100 in `node_cpu.py`). Only 0.4.0's guarded-8000 left operations unresolved. `large_file.py` compared every byte.

| Case | Figure | 0.4.0 | main | Target |
|---|---|---|---|---|
| one-table, 12 nodes, 1,600/s | Publish | 144/226, 144/225, 146/225 | 89/155, 87/151, 90/159 | 85/150: MISSED narrowly |
| | Merge | 438/680, 435/685, 438/683 | 138/253, 133/234, 141/260 | p50 300: met |
| | Cost | 2.41, 2.41, 2.39 | 0.51, 0.52, 0.52 | 0.70: met |
| | Resolve | 59/101, 58/108, 58/104 | 48/107, 49/99, 49/104 | 30/70: MISSED |
| | Read, after the resolve | 29/101, 29/96, 29/103 | 27/101, 28/107, 29/106 | |
| | Nodes' cores; shards | 3.04, 2.67, 2.79; 12 | 1.28, 1.43, 1.59; 1 | |
| guarded-8000, 12 nodes | Parts/s | 507, 10, 122 | 7,984, 8,032, 7,945 | 8,000 offered: met |
| | Publish | 27,617/31,030, 28,663/34,581, 28,127/31,703 | 79/132, 79/132, 79/137 | p99 200: met |
| | Merge | 24,952/31,323, 22,068/28,563, 22,996/27,222 | 124/220, 122/217, 121/232 | |
| | Unresolved after 20 s; shed | 76,802, 78,405, 73,448; 40,272, 47,200, 45,419 | 0; 0 | |
| | Aborted; failed reads | 20,820, 17,788, 17,714; 477, 524, 1,559 | 0; 0 | |
| | Cost | 5.87, 272, 18.5 | 0.11, 0.11, 0.11 | |
| Zonal logs, 40 nodes, 5,333/s | Publish | 47/365, 22/53, 22/52 | 20/33, 20/33, 20/33 | p99 40: met |
| | Shared table | 73/384, 42/60, 42/60 | 21/33, 20/33, 20/32 | |
| | Merge | 75/776, 35/183, 35/181 | 32/59, 32/59, 32/59 | |
| | Resolve | 60/525, 27/82, 27/81 | 25/62, 24/61, 25/60 | |
| | Cost, as `deed bench` reports it | 2.31, 2.11, 2.10 | 1.19, 1.21, 1.23 | |
| | Node CPU per part, us | 2,051, 1,620, 1,648 | 1,516, 1,432, 1,547 | |
| CPU, 6 nodes, 800/s, TLS store, seconds 6 to 11 | us per part | 1,314, 1,262, 1,339 | 1,249, 1,133, 1,275 | Half: MISSED (medians: 5% less) |
| | System calls; wake-ups per part | 24, 25, 24; 5.2, 5.3, 5.1 | 18, 20, 21; 4.0, 4.7, 4.6 | |
| | Publish, seconds 6 to 17 | 78/146, 76/140, 79/139 | 82/378, 79/349, 79/379 | WORSE p99; cause not examined |
| | Resolve | 59/117, 59/107, 58/116 | 44/101, 43/135, 43/100 | 30/70: MISSED |
| 1 GiB file, GB/s, first and second file; not limited to 8 cores | Publish | 0.56 0.80, 0.61 0.77, 0.57 0.77 | 0.70 0.93, 0.72 0.87, 0.71 0.96 | 2: MISSED |
| | Read | 0.74 0.77, 0.57 0.70, 0.68 0.63 | 1.06 1.15, 1.00 1.12, 1.06 0.88 | 2: MISSED |
| | Node CPU s: publish; read | 2.9 to 3.3; 1.9 to 2.5 | 2.8 to 3.4; 2.4 to 3.0 | |

## 32 nodes with `measure_targets.py` as committed: both versions are overloaded, and main is much worse

The script starts the emulator with `--threads=1`. Its process used 1.4 to 1.5 cores (2.45 once) and the nodes 5 to 6, so that thread is the probable limit. All targets of these rows are MISSED
(75/125, p99 250 in a brownout); main's cost is below $0.70 only under overload.

| Case, 4,267/s offered | Figure | 0.4.0 | main |
|---|---|---|---|
| reference | Parts/s | 4,141, 4,037, 4,136 | 3,597, 3,473, 3,602 |
| | Publish | 814/4,164, 630/3,249, 609/3,639 | 3,512/20,786, 3,732/20,099, 3,600/27,271 |
| | Merge | 953/6,027, 804/5,320, 794/5,779 | 5,807/20,415, 6,951/21,641, 6,488/25,534 |
| | Cost | 0.87, 0.96, 0.91 | 0.60, 0.61, 0.61 |
| | Failed reads; shed; aborted | 0, 0, 1; 0; 0 | 2,866, 3,083, 4,491; 0, 7,031, 1,008; 0, 0, 850 |
| | Shards | 32, 28, 24 | 1, 32, 1 |
| brownout | Parts/s | 4,169, 4,135, 3,708 | 3,485, 3,550, 3,536 |
| | Publish | 343/2,576, 611/3,172, 899/3,344 | 3,566/12,226, 3,927/12,527, 3,725/12,416 |
| | Merge | 491/3,657, 779/5,369, 1,152/6,063 | 5,540/11,463, 6,465/13,629, 5,413/12,517 |
| | Cost | 0.90, 0.76, 0.85 | 0.58, 0.56, 0.58 |
| | Failed reads; shed; aborted | 0, 1, 0; 0; 0 | 110, 712, 306; 0; 0 |
