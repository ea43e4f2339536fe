# One peer connection for both directions

## Problem

During a rolling restart of the standard fleet, the nodes opened 3,250 peer connections a second, and needed 86 cores instead of 53. The machines' OpenSSL configuration prefers P-384.
Each side then needs about three multiplications of 0.74 ms: its key, the check of the other key, and the secret. So we estimate that the handshakes took 14 cores.

## Who connects

A model of that restart draws the reads, the calls to 32 shards and the gossip, and counts first contacts. It omits the moves of tables. These are connections a second:

| Design | Reads | Shared table | Gossip | A node's start | During the restart | The 25 s after it |
|---|---|---|---|---|---|---|
| One connection for each direction | 1,726 | 444 | 253 | 244 | 2,669 | 1,388 |
| Gossip neighbors by the distance of ids, which change less often | 1,770 | 453 | 91 | 235 | 2,550 | 1,432 |
| **One connection for both directions** | 1,167 | 356 | 184 | 244 | 1,953 | 575 |

Most handshakes serve one read: a random node resolves at a random leader, and each pair does so every 20 s.

| Other option | Verdict |
|---|---|
| Select X25519 | The groups belong to the machine's administrator. |
| Resume a session without a key exchange | It gives up forward secrecy, and a restarted node has no session anyway. |
| Relay a first call through a node that is connected to both | It would remove most of the rest. But it is a routing layer, with a further hop and its own failures. Not built. |

## Design

The node that opens a connection announces its advertised address. The other node then sends its own calls to that address over it, unless it has a connection already.

A node on a copy of the pool has the secret too, and may advertise the address of an original. S25 would keep the answers right, but the original would become unreachable.
So a connection is adopted only if dialing would reach the same process: both sides see the same source endpoint, the announced name resolves to it, and the port is the listener's own.
Behind a proxy, a NAT or a port mapping, each direction still has its connection.

- The announcement is a request with a reserved call id. Version 0.4.0 answers it with an error, which is ignored.
- Small replies have their own queue. Otherwise the reply to a ping would wait for the node's own payloads, and its peer would take over its tables.
- `PeerConnection` replaces the separate code of the two sides.

## Results

| One run each | Before | After |
|---|---|---|
| 30 nodes on one machine, at 450 parts/s and a load average of 80: connections during a restart of 30 s; after it | 1,405; 179 | 695; 97 |
| Their CPU time during it, s | 73.9 | 66.8 |
| Their publish p99 during it, ms | 351 | 369 |
| 300 nodes, on different machines: connections from the start of the restart until 25 s after its end | 139,500 | 68,500 |

**The connections are halved, but no run shows a lower p99.** The second run of 300 nodes had starved machines and a herd of readers on a dead leader's log, so its latencies say nothing about this change.

A restart has two further costs of about the same size. In the first fleet run, 162 moves a second read 17,600 objects and 325 MB a second, and the bursts opened 1,800 store connections a second.
