# Transactions across namespaces, and writers across a cut

Two-phase commit has replaced this design; see [shards.md](shards.md).

## Problem

A transaction is one record of one log (S12), so its namespaces must have one leader. At first the home's leader always took the
others, and locked those that it had while it waited for the next. On real processes, with 29 renames per second among 96 tables
and faults, the slowest rename took 44 to 101 s.

`node_test --gtest_filter='*CrossNamespace*'` reproduces it in virtual time on the `s3` latency model: 32 nodes, 96 tables, 320
publishes per second for 60 s, and renames into random tables. "Faults" is a doubled store latency, 2% lost replies, 2% late writes,
and a kill or a pause of 2 s every 4 s. Ranges are over seeds 1 to 3; a single figure is seed 1.

## Cause

A move takes about 0.6 s: a claim, a release, a load and a binding. Nearly every rename needed one (1,300 moves for 1,700
renames), because the next rename took the table away again. So the tables are a queueing system whose service time is a move.
Locks make a move wait for other moves, and a slower store or more renames saturate it. A publish waits behind the moves of its table.

## Options

| Option | Renames per second | Rename p50, p99, most (s) | Publish p99 (s) | Moves |
|---|---|---|---|---|
| The home's leader takes the others | 29 | 0.66, 1.9-2.2, 3.4-4.1 | 0.67-0.68 | 1,304-1,470 |
| | 29, faults | 2.1-6.6, 21-63, 38-81 | 2.4-3.9 | 1,253-1,398 |
| | 120 | 17-20, 111-125, 129-142 | 83-86 | 2,274-2,556 |
| The same without locks | 29 | 0.65, 5.1, 20 | 0.80 | 1,709 |
| | 29, faults | 2.9, 60, 79 | 6.0 | 2,586 |
| | 120 | 1.1, 39, 55 | 3.4 | 4,404 |
| Ranks | 29 | 0.10, 1.1-1.2, 1.7-3.2 | 0.27-0.33 | 207-249 |
| | 29, faults | 0.24, 5.6-12, 11-14 | 1.1-2.5 | 291-534 |
| | 120 | 0.10, 2.4-3.9, 5.5-6.7 | 0.39-0.45 | 288-338 |
| Ranks without locks | 29 | 0.11, 1.4, 5.4 | 0.35 | 248 |
| | 29, faults | 0.25, 6.9, 11 | 3.0 | 596 |
| | 120 | 0.09, 1.6, 4.0 | 0.38 | 257 |
| **Ranks, and a load before the release** | 29 | 0.11, 1.5-1.6, 3.0-4.4 | 0.21-0.22 | 233-258 |
| | 29, faults | 0.23-0.27, 6.3-13, 11-19 | 0.76-2.4 | 254-531 |
| | 120 | 0.10, 3.1-5.0, 6.1-7.7 | 0.27-0.35 | 263-335 |

The first guess was the chain of locks. Without locks the moves only wasted more of each other's work.

**Ranks.** A leader's rank is the number of such transactions that it was sent in about 10 s, or zero below 8. The namespaces go to
the leader of the higher rank: the home's leader either takes the other namespace, or offers the home. A leader that gains
namespaces gains rank, so each namespace moves a few times and then stays, and a rename costs what a publish costs. The slow renames
that remain are those of the first seconds, and those after the common leader is killed. The bound is not formal, because ranks change.

Locks stay. Between equal ranks, and across a cut, where no rank is known, they are what guarantees progress.

Loading before the release makes a move 0.14 s longer, and shortens the time without a leader. It was chosen because publishes count
most, and because the load of a large table takes seconds.

On real processes (`fault_runner.py every-fault --nodes 32 --duration 75 --seed 2`, one run on a shared machine with a load average
of about 40), the slowest of 6,607 renames then took 18.6 s, against 44 to 101 s before. The slowest publish took 15.9 s, since that
scenario pauses nodes for up to 12 s.

Not built:

| Option | Why not |
|---|---|
| A fixed order of leaders, or the one with more parts | It gathers all connected tables even when renames are rare and cost nothing. With ranks, 3 renames per second left at most 20 of the 96 tables on one node; before, it was 10. |
| Two-phase commit | It moves nothing, but a failure between the phases blocks names, and it needs new stored records and rules. |

**Cost.** Tables that frequent transactions connect end up on one node; here all 96 did. Their total rate is then limited to that of
one leader, and its failure interrupts all of them. The old rule tended there too, but slowly.

## Writers on both sides of a cut

The halves take turns at the namespace. A turn was the leader's delay before it answers a release request in its head, which exists
so that one writer's lost packets do not move a table that hundreds write. Each node publishes 33 parts per second for 120 s, in virtual time:

| Nodes per half | Delay | p50, p99, most (s) | Mean (s) | Terms |
|---|---|---|---|---|
| 1 | 2 s | 0.44, 3.4, 3.8 | 1.01 | 42 |
| 1 | 1 s | 0.39, 2.6, 3.1 | 0.74 | 65 |
| 1 | 0.5 s | 0.47, 2.0, 2.2 | 0.63 | 99 |
| 1 | **0.25 s** | 0.46, 1.5, 1.8 | 0.56 | 128 |
| 3 | **10 s** | 0.51, 11.2, 11.8 | 3.02 | 13 |
| 3 | 2 s | 0.49, 3.5, 4.0 | 1.04 | 42 |

A leader to which nobody has forwarded for 10 s has no other writers to protect, and now waits 0.25 s. With several writers in each
half the delay stays 10 s, although a shorter one is better here: an overloaded leader looks the same, and moving its table helps nobody.

The shorter turns exposed a false seal, in 1 of 20 seeds. The grace period started when a refresh of the log began, so a refresh of
514 ms and the next one, which saw the same end, counted as a log that stood still. At most half of the grace period may now lie
within the first refresh, and none of it once the log has advanced.
