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

A claim in the binding keeps 300 writers of one table from all loading it. It costs one write.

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

## What remains

An idle leader reads its head only every 2 s, to stay below one request a second. If it is cut off from
a peer that wants its namespace, it can be sealed before it sees the request. Its next write then pays for
a new log and a takeover.
