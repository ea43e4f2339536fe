# A subscriber with short waits costs store requests (open)

**Found by** a model-run review of commit bc498a6, which added an exception to the manual's promise that a current subscriber costs no store request.

**How it shows.** An idle server sent 7 GETs in 10 s, and 127 with a subscriber whose waits lasted 0.2 s. With waits of 5 s it sent 6. The subscribers of one leader share these reads.

**Cause.** An empty answer proves that no change was acknowledged before the call, which [an isolated leader](watch_on_isolated_leader_stays_empty.md) cannot know.

**Proof that an empty answer needs a store request.** Take a run in which a call starts at time *t* and ends empty, and no node whose messages reach the answering node learns the result of
a store request that was sent after *t*. Build a second run in which these requests take effect as before, and all those nodes are then paused before *t* with their clocks, as in a suspended
virtual machine. Meanwhile a command that reaches only the store seals the leader's log, takes the table over, commits and acknowledges. The protocol must permit that, since the
nodes could be dead, and it has no leases. Then the nodes resume, and the call starts. Each receives the same messages and clock values as in the first run, so the answer is empty again, and wrong.
Hence each empty answer depends on a store request that starts during the call. A quorum of peers does not help, because the successor has contacted none.

**What follows.** Those requests are either caused by calls, or sent at all times, less than 2 s apart. So both promises can hold only at a higher idle cost.
A call lasts at most its timeout plus 2 s. An idle leader reads its head every 2.5 s, so some calls with a timeout below 0.5 s contain
no such read, and must cause one. Version 0.3.0 read the store for those timeouts too. Up to about 4 s, the heartbeats of the relays deliver the periodic proof too late.

**Rejected, without an implementation.**

- Every leader reads its head about once a second, and each empty answer waits for that. No request would be attributable to a subscriber, but every idle node would send them always, and a poll would take over a second.
- Delaying only the answers to waits of 1 to 4 s until the next periodic read. The promise would keep an exception, and a slow store would leave no time for the fallback.

**Test.** `tests/reproductions/short_feed_waits_cost_store_reads.py`, which is expected to fail.
