# Placement

## Problem

The cost of a part is the number of busy logs times their flush rate. With each table led by its first writer, 300 nodes
keep 300 logs busy. Also, most resolves in such a fleet were a node's first of that table, and read its binding.

## Design

| Decision | Alternative, not built | Reason |
|---|---|---|
| Gossip among log2(n) neighbors carries load, health and routes | A coordinator; a directory node per table | One mechanism, no election, and no extra hop for a resolve. |
| A leader plans only its own moves, and the receiver may refuse | One global assignment that all compute | Views are seconds old. The receiver knows its own load. |
| The busiest logs of a zone attract the others | Hubs by a hash | A restarted node attracts nothing, so nothing moves twice. |
| A log adopts up to a load of 1,100, and sheds above 1.75 times that | One threshold | No shard moves back. |
| Only the zone counts | The machine | Nodes that share a machine are an accident of the benchmark. |

## Numbers

`deed-load-sim healthy`, seed 1, with repeated segments and the earlier flush policy. `--busy-load 1e9` keeps the leaders at
their writers, so each pair differs in placement alone.

| Nodes | Leaders | Logs | p50 / p99, ms | $ per million | With transfer |
|---|---|---|---|---|---|
| 9 | At their writers | 9 | 84 / 157 | 1.52 | 1.98 |
| 9 | Default | 3 | 81 / 141 | 0.84 | 1.25 |
| 30 | At their writers | 30 | 83 / 160 | 1.51 | 1.93 |
| 30 | Default | 9 | 84 / 151 | 0.72 | 1.13 |
| 300 | Default, 12 s after the start | 90 | 84 / 157 | 0.76 | 1.09 |

Fewer logs won in both cost and p99. Their price is a wider failure: a partition now affects tables that have one writer.
Three zones need three logs, so nine nodes cannot reach 700 parts/s per log.

At 300 nodes, binding reads fell from 3,900 to 49 a second. The median resolve stayed at 53 ms, which nine nodes also
have since segments are repeated. So the gain of the routes alone is not measured.

## What failed

With 300 lightly loaded nodes, two logs attracted all others at once. Each move reads its sender's tail, so the receivers'
connections were full for seconds, and p99 was 3 s. A receiver now takes optional moves from two senders at a time,
which gave 372 ms while the moves last. The 300-node row above predates that limit.

## Missed: the rolling restart

The worst window has a p99 of 412 ms, against 300. A move stops its table for the release (a PUT), the read of the last segments
(two or three GETs) and the binding (a PUT), about 250 ms, and the commit follows. On six nodes one move affects a third of all
calls. If the reply to the release carried the last records, the two PUTs would remain: 135 ms. That needs a new safety rule, and was not built.

With 90 nodes, of which a machine has 10, the worst window has 293 ms.

## Missed: store requests during a partition

In `partition`, 1% of the publishes race from another node, so every table has writers on both sides. Its leader changes
sides every few seconds, and each receiver reads the tail of the other side's log. The store gets five to seven times its usual
requests, against a target of 1.5, and nine in ten are those reads. A move needs two PUTs and a read of the release, so the floor is above 1.

| Change | Result |
|---|---|
| Keep a log's tail for 3 s after its last use | No gain |
| Read ahead by the expected number of new segments | No gain |
| A checkpoint every 32 segments instead of 96 | No gain; failover about 0.1 s faster, for 4.5% more cost. Reverted. |
| Grow the read-ahead of later walks by one slot at a time | 5.6 to 4.0 times, but every move took longer. Reverted, since p99 comes first. |

With six nodes the slowest call takes 3.1 to 4.4 s, and with 30 nodes 9.8 s, against a target of 3 s.
