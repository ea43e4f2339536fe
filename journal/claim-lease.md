# A plain id in a split table

## Problem

A plain UUID selects another shard than its part's name, so a publish waited for its [claim](bugs/known_9_reused_id_commits_twice.md) and then for its record. That doubled its latency.
The target was at most 1.2 times the latency of an [aligned id](operation-ids.md), with every reuse still detected.

## Options

Only the last option was built. The others were rejected by argument.

| Option | Result |
|---|---|
| Send the claim and the record at once, and answer after both | Two uses of an id both commit before either learns of the other. |
| The same with a pending record that the claim decides | Every reader, listing, feed and checkpoint must wait for decisions. |
| Grant the claim from the leader's memory, and accept its loss | A reuse commits after a crash. `MUTANT_LOST_CLAIM_NOT_FENCED` shows it. |
| The same, and after a takeover fence all ids up to the newest stored receipt plus a second | It stores nothing new, but one id from a clock that is hours ahead causes hours of fences. |
| The same with a stored *lease*, which bounds the timestamps of the ids that were granted early (S109, S110) | Chosen. |

The claim's write now runs beside that of the record, and the caller does not wait for it. The lease shares a segment with a claim, so it adds no store request. It replaces
the wait for the claim's proof, which remains for ids outside the lease and for claims in other namespaces. A wait or an abort follows those, so they must not be lost.

`model/id_claims.pml` came before the code. It has 2.2 and 2.4 million states, and catches six mutants. Three of its rules are easy to miss:

- The fence precedes the new claim. So a stored claim still proves that no other use can commit, and a retry that finds it needs no fence.
- A lost claim leaves no receipt, so a split can move its id to a new generation. The caller must then claim it again.
- A retry can lose against a reuse while its first try is still on its way. It must stop that try before it reports the reuse.

## Figures

Latencies are p50 / p99 in milliseconds, for seeds 1, 2 and 3. Costs are per million parts. Each row has only its own change: aligned ids never use the lease.

| `deed-load-sim one_table` | Publish | Merge's transaction, p50 | Cost |
|---|---|---|---|
| 0.4.0, plain ids | 138 / 221, 138 / 217, 139 / 227 | 350, 348, 352 | $1.72, 1.70, 1.68 |
| Aligned ids | 73 / 162, 72 / 143, 72 / 175 | 297, 288, 294 | $1.25, 1.34, 1.37 |
| Plain ids with the lease | 71 / 127, 70 / 135, 70 / 135 | 285, 285, 282 | $1.69, 1.71, 1.78 |

Real processes had 8 nodes, 8 shards and 400 parts/s, on a machine of 32 cores with a load average of 50 to 110. The runs with aligned ids followed the alternated others.

| Real processes | Publish | Merge, p50 | Cost |
|---|---|---|---|
| 0.4.0, plain ids | 145 / 232, 141 / 225, 143 / 226 | 445, 433, 448 | $5.39, 5.54, 5.48 |
| Aligned ids | 74 / 137, 75 / 140, 77 / 157 | 384, 409, 417 | $5.30, 5.29, 5.21 |
| Plain ids with the lease | 74 / 139, 77 / 144, 74 / 139 | 344, 364, 351 | $5.49, 5.37, 5.43 |

```sh
bench/targets/measure_targets.py 'OLD_BIN --split-load=300' 'NEW_BIN --split-load=300' --cases one-table \
    --nodes 8 --rate 400 --warmup 12 --duration 12    # for aligned ids: --workload '{"aligned_id_fraction": 1}'
```

Plain ids have a lower simulated p99 and faster real merges than aligned ones. The cause was not measured.

## What failed

The first lease lasted 3 s. After a crash, ids then needed fences long after the takeover, and `one_table_killed_leader_with_log_merges` recovered in 3.75 s, against
0.75 s before and a target of 3. A lease of 1 s, plus four times the interval between claims, gives 1, 0.25 and 0.5 s. The p99 of those runs is 1,056, 482 and 684 ms, against 841, 674 and 604.
In return, a caller whose clock is more than about 0.7 s ahead waits for its claims in a busy table, as in 0.4.0.

## Remaining gap

A process that resumed from a memory snapshot could grant an id again. [A witness](bugs/restored_leader_misses_reused_id.md) has closed that gap.

## Removal

A leader and its witness that resumed together [still missed a reuse](bugs/known_k13_restored_witness_misses_reused_id.md), so 0.6.0 has no claim lease.
