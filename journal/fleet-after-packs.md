# The fleet with node-wide packs and the new placement

## Question

Node-wide packs, the new placement and the one congestion signal were tuned in the load simulator. Its limited links are a model, and one machine has no
full link at all. Do these changes lower the publish p99 on real, nearly full links, when healthy and during a killed leader, a rolling restart and a lost zone?
If not, which stage has the time?

A tenth of the standard fleet puts the same traffic on each machine, so it comes first. Only the standard fleet loads the shared table with 4,000 parts/s, and
restarts ten nodes a second. It follows only if the small fleet is not worse than 0.4.0. Both versions run on the same machines.

## 30 nodes

One run of `061215fb`, on three node machines and three store machines, had no violation. Publishes took 92 / 201 ms beside a bare PUT's 69 / 207, at $1.91. Their p99 was 412 ms
during the killed leader, and also during the restart.

The results of 0.4.0 on those machines were lost: they exceeded the size of one transfer, and the machines were released before that was noticed. So the standard fleet followed
on weaker evidence: 0.2.0 once took 101 to 107 / 209 to 271 ms at this size.

## 300 nodes

**`1f4e768c` was overloaded before any event, and worse than 0.4.0.** Each version ran once, the new one first, on 60 machines from which other tenants took 1.1 to 1.5 cores
at the median, and up to 3.9. Neither run has the generators' latencies or a check of its answers: after the load, the hosts could not fetch each other's
`affected_tables` within 30 s, and `finish_measurement` then discards the calls. So these figures are the nodes' own stages and counters, for the 60 healthy seconds.
A stage measures one try, which ends after 5 s.

| | 0.4.0 | `1f4e768c` |
|---|---|---|
| `publish.total`, p50 / p99 in ms | 148 / 2,646 | 331 / 5,257 |
| `peer.transit` | 27 / 263 | 91 / 1,318 |
| `store.log_put` | 82 / 331 | 107 / 726 |
| Forwarded operations; repeated ones | 1.9 million; 18,000 | 6.5 million; 3.4 million |
| Inquiries | 165,000 | 480,000 |
| Packs | 5,200 | 368,000 |
| GETs; PUTs | 1.8 million; 510,000 | 3.3 million; 839,000 |
| New connections to the store | 14,000 | 106,000 |
| Cores of all nodes | 70 | 101 |
| Changes of a leader; seals | 240; 6 | 1,484; 14 |

The traffic of 0.4.0 fell by half after the rolling restart, so it did not survive that event on these machines either.

The cause is not isolated. Small messages take the machines' CPU time, which their network also needs, and the load simulator has no such coupling. The candidates, in order:

1. More than half of the forwarded operations were repetitions. `operation.find_leader` ran 5,200 times a second, with a median of 2.6 s.
2. The bypass of a congested leader wrote 6,100 packs a second. It takes a lack of CPU time for a full link, and then needs more CPU time.
3. Every lock that grows old causes inquiries, which keep the leaders slow. A delay of five times the node's median resolution time is a possible remedy.
4. Prompt and hedged read proofs nearly doubled the GETs, and the I/O threads ran 82,000 jobs a second.

The next runs should have no events, and turn these off in turn. First the scripts must keep the calls when an exchange between hosts fails.

## Which mechanism sustains the overload?

The counters of that run point at the shared table. 614 fences a second (S110) each went to all its shards, and nearly all found their receipt, so they were the repeated
operations. A fence follows a takeover, and 5,000 releases went to nodes that "got no answer". New peer connections took 459 ms at the median, which exceeds the timeout of a ping.

One machine cannot hold 300 nodes at this rate. So the standard fleet runs without events, with one suspect removed at a time: plain ids, the split, the shared table and the I/O threads.

## Do the events hold?

With the healthy fleet stable again, the next question is issue-sized: which stage delays the callers while a leader is killed, all nodes restart, and a zone is lost?
Only the standard fleet has a split table with 300 callers, and a mesh of connections that a restart must rebuild.

## Is the gain real, and does the pool's size matter?

Single runs differ by more than the versions do, since other tenants' load changes by the minute. So both versions run three times, alternately, on the same machines.
One further run has a pool of 900 million blobs, which no single machine holds.

## Results

Each group ran on its own set of 60 machines, and each line is one run of 20 to 40 s. *Stolen* is the median of the cores that other tenants took from a node machine.

| Group | Nodes | Publish p50 / p99 | Shared table | Stolen | Note |
|---|---|---|---|---|---|
| 1 | `e7854792` without the shared table | 134 / 3,228 | | 1.4 | |
| 1 | With `max-shards` 24, and 1 | 166 / 2,348; 173 / 16,343 | 253 / 1,963; 268 / 16,343 | 1.5; 1.3 | Neither split. The run with defaults did not start. |
| 2 | 0.4.0 | 182 / 15,706 | 1,049 / 22,696 | 1.1 | |
| 2 | `4b8a620f` without the bypass, and without any pack, both with `split-load` 1,500 | 145 / 25,830; 135 / 7,373 | 10,037 / 30,896; 296 / 12,618 | 1.1; 1.2 | |
| 2 | Without the bypass, and the default split; without large packs and I/O threads | 152 / 9,645; 146 / 15,093 | 1,136 / 12,369; 324 / 6,478 | 1.3 | |
| 3 | 0.4.0 | 139 / 2,619 | 296 / 3,900 | 1.2 | |
| 3 | `7e1bcae8` | 113 / 549 | 207 / 810 | 0.6 | The shared table never split. |
| 3 | Without batched wake-ups; with `split-load` 1,500 | 111 / 351; 116 / 2,190 | 142 / 455; 166 / 9,361 | 0.8; 0.7 | Three machines lost 4 cores in the latter. |
| 4 | `7e1bcae8` with `split-load` 1,500, twice | 121 / 56,129; 132 / 10,444 | | 0.8; 0.6 | A starved node machine; starved store machines. The rolling restart collapsed, with 81,098 unresolved operations. |
| 5 | `6656b2f6`, twice | 106 / 468; 103 / 293 | 125 / 1,070; 121 / 376 | 0.5; 0.6 | The restart had 145 / 3,823, and recovered. |
| 6 | The three pairs and the seeded pool of [performance.md](../docs/performance.md#fleet) | | | 0.6 to 1.0 | |

No run had a violation. Groups 1 to 4 had runs whose operations or verification did not finish.

**The bottleneck is CPU time on the worst machines.** A machine needed 3.8 cores, of which the nodes took 2.4 and the network 1.1, and the worst got 2.9. Its callers alone are 3% of all calls, so they set the
fleet's p99. That noise exceeded every difference between the variants of groups 1 and 2, so those runs isolated nothing. The counters and a profile showed the causes instead:

| Cause | Remedy | Counter, before and after |
|---|---|---|
| The bypass took scheduling delays for a full link | It needs a queue as long as half a write | 16,500 and 3,500 packed payloads a second |
| Store connections expired between bursts | [They are kept](store-connections.md#handshakes-on-the-fleet) | 770 to 1,900 and 110 to 320 new ones a second, in healthy runs |
| I/O threads started under a light load | They need a sustained one | 33,000 and 5 jobs a second |
| A starved leader measured a tiny capacity | At most 32 shards, unless threads need more | 126 and 32 shards |
| Single samples of a shard sized further splits, each of which stopped the table for 1 to 1.7 s | Two samples in a row must show the load | 67 and 32 shards after a restart, in one run each |

These were not measured apart. Group 3 suggested a large gain over 0.4.0, but 0.4.0 lost twice as many cores in that run. The alternated runs show a much smaller one.

## Open

- The shared table usually split twice; see [further-splits.md](further-splits.md). A late first split gave the second alternated run its p99, whose later windows had 231 to 266 ms.
- During a restart the nodes need half as much CPU time again, and open 3,300 peer connections a second. One connection for both directions would halve those.
- A split table pays for merges and claims with messages, and merges in packs cost $0.40 more than in 0.4.0. Neither has a cheaper design yet.
