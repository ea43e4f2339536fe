# Relaying calls around a partition

## Problem

When two zones could not reach each other, each side took the shared tables from the other. A publish waited for a ping timeout, a release request, a load, a binding and a marker, and then the other side did the same.
Twelve real nodes bound 22 terms a second, sent 4.2 times their usual store requests, and had a publish p99 of 4.6 s. The leaders were healthy all the time, and a third zone reached them.

## Decision

Repair the path, and leave the ownership. A ping that is overdue by a third of its timeout is repeated through three other nodes, from different zones where possible. If one of them reaches the peer and the direct path stays silent,
calls follow that relay. A direct ping once a second ends that. The search fits into the ping's timeout, so a dead leader is suspected as early as before.

| `partial_partition`, 12 real nodes, one run each | Publish p99 | Store requests |
|---|---|---|
| 0.6.0 | 4,617 ms | 4.2 times |
| The prototype | 158 ms | No more than usual |
| This design, at a load average of 49 | 229 ms | 0.94 times |

## What changed from the prototype

| Prototype | Problem | Now |
|---|---|---|
| Its own binary envelope | The relay served any sender. | An ordinary request, so S25 verifies the sender. The relay sends only to verified addresses. |
| A failed relay counted as a failed peer. | The exit of a relay caused a release request to a healthy leader. | It clears the relay, and the ping searches again. |
| One candidate in each zone, which had replied before | Without zones there was only one. In one of five seeds, a small fleet had none left after its relay was killed. | Three candidates, also those that only gossip has named |
| Fixed delays | In `starved_machine`, a relay passed the queue of a slow path in 6 of 12 seeds, and the calls in that queue were sent twice. | The delays grow with the slack of the ping. |

## What remains

A complete partition has no relay, so its sides still take turns. Forwarding through the store would end that, and was not built. A firewall that refuses connections gets no relay either, since the ping then fails at once.
The calls that were sent on the broken path wait for about 220 ms, and are then repeated.
