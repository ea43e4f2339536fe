# Where the time goes: 0.6.0 at full size

This is commit `455bc042` on the standard fleet of `docs/benchmark.md`: 300 nodes on 30 virtual machines of 8 cores, the store on 30 more, and 40,000 parts/s.
Latencies are p50 / p99 in ms. **Each row is one run**, after a warm-up of 30 s, and all runs used the same machines. Their network is a tunnel that uses their own cores,
and other tenants took 0.6 cores from the median machine and 3.6 from the worst. No run had a violation. Nothing ran on AWS.

## The result, beside the limit

A publish needs one durable PUT. A bare PUT beside the load took 69 / 216. These links have room to send only the slowest writes twice, which gives **a limit of about 69 / 165**.
That is an estimate: the modelled 60 / 152 of one hedged PUT, plus the network's share of the bare PUT. With spare bandwidth the limit is lower; a bound for five uploads of each byte is 37 / 44.

| Run | Publish | Times the limit | The shared table | Other tables | Resolve | Merge p99 | $ per million | CPU per part, ms |
|---|---|---|---|---|---|---|---|---|
| A: 40 s | 139 / 625 | 2.0 / 3.8 | 271 / 2,022 | 132 / 373 | 85 / 321 | 1,657 | 2.05 | 1.39 |
| B: 15 s | 138 / 408 | 2.0 / 2.5 | 263 / 497 | 132 / 362 | 85 / 312 | 1,254 | 2.10 | 1.41 |
| C: parts of 1 KiB, 25 s | 114 / 255 | | 139 / 255 | 112 / 255 | 84 / 222 | 424 | 2.06 | 1.22 |
| D: version 0.5.0, 25 s | 102 / 577 | 1.5 / 3.5 | 115 / 428 | 100 / 921 | 63 / 312 | 1,018 | 2.02 | 1.62 |
| E: as C, with zonal logs, 20 s | **1,963 / 25,574** | | | | 1,708 / 15,244 | 17,007 | | 1.92 |

## The phases, by machine (run B)

Each machine has its own p50 and p99. The cells give those of the median machine, of the machine at 90%, and of the last one. The nodes round a phase's figures up by as much as 14%.

| Phase | Mean | Half of the machines | 90% | The last |
|---|---|---|---|---|
| **The whole publish** | **157** | 135 / 392 | 152 / 416 | 229 / 528 |
| The network to the leader and back, for 57% of the operations | 10 | 4 / 54 | 9 / 74 | 45 / 165 |
| A pack before the commit, for 7% of the operations, mostly merges | 116 | 99 / 296 | 107 / 396 | 182 / 459 |
| On the leader, from the append until the record is in effect | 139 | 123 / 263 | 148 / 362 | 231 / 459 |
| Of that, from the segment's PUT until it and all earlier ones are durable | 82 | 74 / 182 | 82 / 213 | 123 / 296 |
| Of that, the wait for the batch and the later read of the head, by subtraction | 57 | | | |
| A bare PUT, for comparison | 78 | 67 / 205 | 84 / 263 | 103 / 302 |

In run D, which has no later read, that subtraction gives 23 ms. So the read costs about 34 ms. The shared table also waits for an id claim, which is a whole commit.

## What the machines did (run B)

| Resource | Half of the machines | 90% | The last |
|---|---|---|---|
| A node's thread computes | 17% | 20% | 24% |
| It waits for a core | 5% | 7% | 16% |
| It sleeps until the store, a peer or a client sends something; the remainder of the first column | 78% | | |
| Cores of the ten nodes, of 8 | 1.8 | 2.2 | 2.6 |
| Cores of the generator | 0.3 | 0.4 | 0.4 |
| Cores that other tenants took | 0.6 | 1.9 | 3.6 |
| All busy cores; the rest of them is mostly the network | 4.1 | 4.9 | 6.5 |
| Sent MB/s, of the 150 to 200 that a link carries | 125 | 134 | 138 |

Nodes use no disk. **The machines mostly wait, so the coordination must change first.** The links are the next limit, and the CPU comes after them.

## Why the last ones were last

- **More work.** The shared table has 10% of the publishes, but 50% of the slowest 1% in run B, and 88% in run A. It is split, so each plain id takes two commits in sequence.
  In run A it also stalled in the first 6 s, with medians of up to 1.3 s. That period had 389 changes of leader, against 60 in B; the cause was not traced.
- **A slower machine.** The third of the machines that lost most CPU time had 148 / 428, against 131 / 388 for the calmest third. So slow machines explain little of the healthy p99.
- **Waiting for others.** With parts of 1 KiB the links are nearly idle, and the p99 is still 255. The logs did not merge even then: they wrote 10,400 segments and sent 76,000 GETs a second.
- **A stall.** In run D, the callers on five machines had a p99 above 5 s, and ten logs were sealed without any injected fault. One machine's bare PUT had a p99 of 940.

## Faults and overload

| Event | Publish during it | Until the affected tables commit: median; last | Then |
|---|---|---|---|
| The busiest leader is killed (A) | 136 / 388 | 2.2 s; 2.4 s | The usual p99 at once |
| Its machine gets a tenth of its CPU time (A) | 142 / 433; 6,164 at p99 for its own callers | 1.6 s; 3.5 s | |
| A zone is lost (B) | 145 / 2,126 | 2.3 s; 4.9 s | A p99 of up to 940 while its nodes return |
| All nodes restart in 30 s (B) | 157 / 644, at 2.0 ms of CPU per part | | The usual p99 after 13 s |
| The rate jumps to 100,000 parts/s (C) | 135 / 1,577; 99,400 commit a second | | The shared table stalls for up to 5 s. The p99 is 350 to 430 after 10 s. |

The restart is far better than the 7 to 43 s of [an earlier run](fleet-release.md), whose machines were shorter of CPU time.

## Zonal logs collapse at this size (run E)

They had never run on more than 40 nodes. Only 36,300 parts/s committed, 148,591 operations stayed unresolved, and the final verification read no part.
The cause is not established. The nodes sent 77,000 zonal GETs a second for 1,500 segments, and hedged 26,000 reads a second. One store machine sent 565 MB/s, against 47 for the next.
Every answer of a bucket needs a read of its one `identity` key (S51), and the emulator keeps a key on one machine, so the test bed may have a share in it.

## One machine

These are 32 nodes at 4,267 parts/s on an idle machine with 32 cores, from `bench/targets/measure_targets.py --cases reference --warmup 22 --duration 12`. The versions alternated, and no run had a violation.

| Version | Publish | $ per million |
|---|---|---|
| 0.5.0 | 81 / 140, 80 / 140, 81 / 145 | 0.76, 0.76, 0.72 |
| 0.6.0 | 106 / 179, 107 / 172, 107 / 178 | 0.84, 0.78, 0.87 |
| 0.6.0 with a prototype that omits the later read | 82 / 140, 81 / 141, 82 / 142 | 0.77, 0.90, 0.79 |

In single runs of 0.6.0, those nodes resolved at 62 / 114. Forty nodes with zonal logs and parts of about 4 KiB published at 55 / 88, and resolved at 43 / 73.

## Commands

```sh
bench/fleet/run_host.py ... --duration 40 --events kill-leader:8:8 slow-cpu:12:12                # A
bench/fleet/run_host.py ... --duration 15 --events zone-loss:10:20 rolling-restart:30:20         # B
bench/fleet/run_host.py ... --duration 25 --burst-factor 2.5 --events burst:15:15 '--bench-arguments=--workload small_parts.json'   # C
```

`bench/fleet/merge_results.py` now prints the figures by machine.
