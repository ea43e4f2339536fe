# Failure detection and takeover

## Problem

A peer must commit within 2 s after a leader is killed or paused. A brownout, a store outage or a cut in
the peer network must not seal a healthy node. These pull in opposite directions: in a brownout an honest
forwarded call takes longer than the whole failover budget allows for detection.

## Options

| Option | Why not, or why |
|---|---|
| A lease in the store | Safety would rest on clocks, and a takeover waits out the lease. |
| A timeout on the forwarded call | Cannot tell a slow store from a dead leader. |
| Seal at once on a refused connection | Saves the grace period, but a firewall that rejects, or a loopback address on another machine, looks the same, and two halves would seal each other in a loop. |
| Pings, then the log as the witness | Chosen. A ping does not depend on the store. A leader that fails pings gets a release request through its head, and is sealed only if its log stands still. |

At first, a claim in the binding kept 300 writers of one table from all loading it. It cost one write.

## Numbers

`node_test --gtest_filter='*WithinTwo*'`: the real code in virtual time on the `s3` latency model, 200
parts/s, 20 seeds. The figure is the longest latency of any operation across the failure.

| Version | Kill: median, worst | Pause: median, worst | Restart: median, worst |
|---|---|---|---|
| First | 1,345 ms, 1,560 ms | 1,790 ms, 2,894 ms | 769 ms, 959 ms |
| The first two changes below | 1,305 ms, 1,495 ms | 1,661 ms, 1,842 ms | 769 ms, 959 ms |
| Deadlines instead of polls, and a new flush policy | 1,225 ms, 1,473 ms | 1,573 ms, 1,944 ms | 774 ms, 1,022 ms |

- A failed ping was remembered for 500 ms. Loading and sealing take longer, so later steps of the same
  takeover waited for another ping timeout. It is now remembered for 1.5 s, or until any reply arrives.
- The sealer walked the log again between the fence and the seal. It now tries the last known end first.

- The ping and the last look at the log waited for the next poll. They now start at their deadlines. With
  the new flush policy alone, one pause took 2,125 ms.

The first two were measured together only. The kill column does not depend on the first, since a refused
connection fails at once.

## What failed

- A node that lost its claim stopped its takeover. When a takeover took longer than the claim timeout,
  the waiting nodes displaced one another for ever. The simulator found it.
- A snapshot of a million parts blocked the event loop for seconds, which looks exactly like a pause. Any
  record above 1,000 parts is now planned on a worker and appended in steps.

## One decision per log

With a claim and a release request for each table, 3,000 requests contended with the fence for one head, and every node
loaded every dead log. Now all nodes derive one successor from the leader's address, so the claims are gone. The successor's
takeovers share one `LogRecovery`, and apply its view without rereading their bindings. The ping timeout fell from 250 to 150 ms, and the
grace period from 300 to 200 ms. These changes were measured together only.

| `deed-load-sim`, longest first commit in seconds | Before, median | After, seeds 1 to 5 | Target |
|---|---|---|---|
| Killed leader; with 100 tables | 1.11; 1.09 | 0.85 to 1.05; 0.77 to 1.06 | 1 |
| Paused leader; with 100 tables | 1.75; 2.15 | 1.37 to 1.58; 1.31 to 1.52 | 1.5 |
| 3,000 tables, killed; paused | 5.8; 35 | 3.4; 3.5 (seed 1) | 3 |
| One write a second per key | 21.6 | 1.7 to 1.9 | 3 |
| Partition: longest call; requests | 12.3; 11x | 3.05; 5x (seed 1) | 3; 1.5x |

The roofline after a pause is about 1.2 s at median latencies: 300 ms to suspect, 380 ms of grace, and five sequential PUTs with
their reads. The slowest of many tables adds the tail of the last two. Each of 3,000 tables needs four GETs and a PUT, on two survivors.
Across a partition, each turn of a table costs a load and a binding. Forwarding through the store would avoid turns, and was not built.

A first version sealed a log whose release was in the view, but not yet in the slower loader. The recovery now looks for the release itself.

## What remains

An idle leader reads its head only every 2 s, to stay below one request a second. If it is cut off from
a peer that wants its namespace, it can be sealed before it sees the request. Its next write then pays for
a new log and a takeover.

## Where the time goes in 0.5.0

A trace of `killed_leader`, seed 1, before the walk used the acknowledged position: 390 ms for the first walk, 95 to see the log stand still, 295 to seal it, 50 to bind, and 100 for the marker.
In 229 moves, the binding took 65 ms at the median and the marker 97, although both are one PUT. The marker waits for the slowest of three writes, two of them the unhedged check of S99.
That explains about 30 of the 150 ms that failovers lost with S98 and S99. The rest was not isolated.

With the faster walk, the last first commit takes 0.97 to 1.0 s after a kill, and 1.48 to 1.57 s after a pause (seeds 1 to 3). Nine real processes took 1.49 and 1.72 s,
in one run at a load average of about 35.

The other shards of a split table keep 0.88 to 1.11 times their p99 if ids are aligned. With plain ids it is 3.6 to 5 times, because a publish also waits for the shard of its id (S48).

## The chain in 0.7.0

On the fleet, a killed leader's tables committed after 2.2 to 2.4 s. In the simulator, the fence came 380 ms after the kill, since it waited for the load and for two observations that the log stood still.

| `deed-load-sim`, longest first commit in seconds, seeds 1 to 5 | 0.6.0 | With the fence first, and commits in one round trip | With fewer walks too | Target |
|---|---|---|---|---|
| `killed_leader` | 1.23 to 1.32 | 0.83 to 1.22 | 0.84 to 1.03; 0.71 to 0.94 on a later build | 0.8 |
| `paused_leader` | 1.51 to 2.01 | 1.60 to 1.74 | 1.55 to 1.69; 1.59 to 1.85 | 1.2 |

The fence alone took seed 1 of `killed_leader` from 1.24 to 1.05 s. These are single runs of all changes together:

| Case | 0.6.0 | 0.7.0 |
|---|---|---|
| `killed_leader_300_nodes`, which has little load | 1.55 | 0.91 |
| 60 nodes on 6 machines with shared links and cores; one machine is killed | 1.66 | 1.12 |
| The same, and a zone falls silent | 1.99 | 2.01 |

### The fence comes first

The prototype fenced as soon as a leader that had lately answered refused a connection. A firewall that starts to reject looks the same, and `BusyLeaderBehindARefusingLinkReleasesWithoutASeal` failed.

| Option | Verdict |
|---|---|
| Accept one seal, and weaken the test | A healthy leader would lose all its tables. |
| Watch the log for 100 ms beside the load | The writes of a killed process still arrive in that time. |
| Require a FIN on an established connection | Chosen. The kernel sends it for a process that exits, and a firewall only drops or resets. A socket with unread bytes is reset instead, so any caller's FIN counts. |

A refusal without a FIN now gets a release request, so the third path, which only watched the log, is gone.

The first version broke S131. If the first walk ended while the fence was in flight, the sealer took its view for one that followed the fence. That race existed before, but needed a sealer without a view, which was rare.
No test failed; it showed while reading the code. Each view now records whether its last slots were read after the fence and the revocation. That also saves the second walk of a long log. A sealer reads its own seals back beside the head, and not before it. Omitting that read failed `NoSealSucceedsThroughACache`.

### Witnesses

All three suspected defects were real, and `tests/node/witness_query_test.cc` has a test for each.

| Defect | Now |
|---|---|
| An error reply counted as position 0. | It is repeated for 300 ms. |
| The servers were asked only when the detection began. | Those that have answered are asked again after the fence, beside the walk, unless the writer had exited. |
| One server that answered only pings delayed each seal by 3 s. A successor that had not heard from the writer also asked all servers a second time, after the walk. | A round ends when no answer has come for about 400 ms. The registered servers are part of the first round. |

A tree of queries would spare the successor its handshakes, but each silent inner node would add a timeout. It was not built. Whether this query caused the fleet's extra second is not established: the simulator has no handshakes, which cost 4.5 ms a pair there.

### Reads

A read of an exited leader's table now has the successor take over. Before, each reader loaded the log, and the subscribers of 2,000 idle tables sent about 4,000 GETs a second until the collector's next round.
Now they sent 373 a second between 10 and 20 s after the kill, and 5 between 30 and 40 s. The former are probably the rewrites of the 2,000 bindings.
Both the reader and the successor must be refused, so one node's firewall takes no table from its leader. The readers of a silent leader still read the store: in a partition, their takeovers would pull tables away from the writers.

### A slow slot is no standstill

After a store outage on full links, 4 of 12 seeds sealed a healthy leader. Its pings failed, and its oldest slot was late while later segments kept arriving. Those now count as progress, and those four seeds seal nothing, although other changes have also reshuffled them.

### The first runs on the fleet

Each is one run, on other machines than those of 0.6.0, and without the store's windows. The two changes below came after them, and **have not run on the fleet**.

| Event | 0.6.0 | First run | What the counters show |
|---|---|---|---|
| A paused leader's last table | Not run | 3.4 s | The median was 1.8 s. It was not traced. |
| A silent zone's last table | 4.9 s | 9.1 s | 88 of 100 logs were sealed within 4 s. The witness rounds gave up on 7,744 servers, so the round after the fence often waited for the lost zone again, whose pings had not failed yet. |
| The p99 of a rolling restart | 644 ms | 5,580 ms | The nodes' own p99 was about 1.6 s when the clients' was 10 s. The clients' retries rose from 5,000 to 40,000 a second. There were 2 seals, 20 degradations and 157 selected relays. |

- The second round of witnesses now omits the servers that did not answer the first. That saves about half a second for each seal, which does not explain 9.1 s. The split shared table also had 432 aborted tries, and the zone returned before the last table committed.
- A draining node answered 503 without a hint, so `deed bench` tried it three more times, and then the next node, which was the next to restart. One slow request keeps a node draining, and two machines had lost 3.4 and 4 of their 8 cores.
  That fits the retries, but the drain times were not recorded. Such responses now have `Deed-Degraded`, on which clients change their node.

### What stands in the way

- **A killed leader** needs five writes in a row: the fence, the seals, the binding, the marker and the commit. The median table commits after about 0.75 s, and the slowest of dozens meets the tail of the last three.
- **A paused leader** is fenced only after 0.9 s: 300 ms to suspect it, 100 for the release request, 400 of grace, and 100 for the last look. An idle leader behind a complete partition needs that grace to release, and a pause of 600 ms must cause no seal.
  A silent zone takes the same path. `PeersCommitWithinTwoSecondsOfAPause` takes 1.56 to 1.97 s in its 20 seeds, so its limit has almost no margin.
- **A rolling restart** moves each table with three writes in a row.

[The handover of whole logs](log-handover.md) removes two of the writes. The grace can go only once calls can pass through the store.

## A move to a node that begins to leave

Seed 1 of `idle_namespaces` shut down in 2.3 s against its limit of 2. The node had accepted a table just before, and asked for its release after it had begun to leave. A second round of the handover then took 0.6 s.
A receiver now checks that again after its load. Judging the median of five seeds instead was proposed first, and the review rejected it as weaker.
