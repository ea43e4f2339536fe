# A burst collapses a fleet with limited links

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** 24 nodes on six machines of 180 Mbit/s carried 750 parts/s, and got three times that for 20 s. A minute later 353 parts/s
committed, with a p50 of 33 s, and the nodes read 43 MB/s from the store instead of 6.

**Simulator.** Store requests and peer calls had separate links, and a ping never waited. With `--shared-links` they share one link per machine,
and the messages between two nodes are one stream. It then showed the collapse: under 300 of 750 parts/s, with 69 failed pings a second.

**Cause.** The first guess was a loop of failed pings and speculative loads. That loop exists, but a simulated fleet whose pings never failed
collapsed too. There were four loops:

1. A leader lowered its credits only at 128 MiB of unproven segments, which such a link needs 6 to 24 s for. Its callers timed out after 5 s, and
   sent each payload again: 420 of 1,240 forwarded operations a second were repetitions.
2. A call that timed out marked its route as unreachable, although the leader answered pings. Its successor then loaded the log's tail.
3. The timeout of a ping followed the mean round trip, while a few connections of a full link take many times that.
4. An idle credit window starts with 1,024 credits, so a backlog that had waited elsewhere was sent at once.

**Fix.**
- While its link to the store is full, a leader lowers credits to keep its oldest segment below 1 s (`AdmissionController::ComputeLogFraction`).
- A timeout leaves the route alone, and restarts the window with one credit. In a congested network, an operation that has waited for a credit is not
  sent with too little time left, and does not upload a pack.
- The timeout of a ping follows the transit of all calls to that peer, and the longest transit that two peers have reached. In a congested network, a
  successor probes a suspect before it loads anything.
- A pack that is slow on a full link is finished instead of being sent to the leader as well.
- Retry budgets count bytes as well as requests.

Each row removes one part from an earlier form of the fix, in one run of each scenario. It gives the committed fraction and the sealed logs.

| Removed | Burst | Store outage |
|---|---|---|
| Nothing | 1.00, 0 | 0.996, 0 |
| Credits by the log's delay | 0.949, 2 | 0.917, 2 |
| The limit on overdue copies | 1.00, 0 | 0.922, 0 |
| Ignoring reports of a stall after an outage | 1.00, 0 | 0.953, 1 |
| Any one of: the restart of windows, the ping timeout, keeping the route, the peers' health | At least 0.999, 0 | At least 0.999, 0 |

Before the other parts existed, the restart of windows raised the outage's fraction from 0.66 to 0.84.

**Failed attempts,** on real processes, in parts/s and p50 from 60 to 90 s after the burst:
- Packs for all large payloads after a timeout: 800 and 13 s. Packs precede credits, so their uploads displaced the calls that then timed out.
- Also holding clients back by the bytes of those packs: 609 and 16 s. The queue releases many requests before the first has a payload to count.

**Result.** 851 parts/s with a p50 of 0.4 s, on a busy machine. That is a slow drain: p99 was still 34 s. The nodes have no common bound on their bytes
in flight, so a link with a short queue keeps losing packets. Suspicions have no budget in bytes either; they have only become rare.

**Cost.** For 10 s after late replies, a paused or partitioned leader is suspected later, by twice their transit. A node that was paused itself sees such
replies too. A killed process is noticed as before.

**Test.** The scenario `burst_on_limited_links`, `RetryBudgetTest`, and `NetworkDelayTest.TailIsTheDelayThatTwoPeersHaveReached`.
