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
