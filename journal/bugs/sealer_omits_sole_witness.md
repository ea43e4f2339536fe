# A sealer omitted the only server that had heard of a lost segment

**Found by** the model-run audit `core` of the known issues.

**How it showed.** One of 48 servers forwarded a publish. Its leader was killed, and the store lost that segment. A second create of the name through another server committed, in two of three runs.

**Cause.** A server asked only 16 random [witnesses](command_hides_witnessed_loss_of_segments.md) before a seal. A takeover is faster than gossip, so the caller of the last commit is often the only one.

**Fix (S134).** A sealer asks all servers if it has heard of the log, or if one of the 16 has. After a restart of all servers none has, so the calls of that restart stay linear. A read still asks 16, since every server may send one at once.

**Cost.** One call to each server for each seal, which waits for the slowest, for at most 3 s in each round. In `killed_leader_300_nodes` with seed 1, the first commit came after 1.55 s instead of 1.38 s. `full_restart_requests` has the same store requests.
In `reclaim_churn`, some of 300 servers never answer, so the collector's seals delay its rounds. Seeds 1 to 7 mostly have 10 rounds instead of 13, and their stored bytes rise by 1.43 to 1.82 instead of 1.14 to 1.7. The mark of 1.5 is now `missed`.

**What remains.** A sample may still omit the witness if neither the sealer nor any of the 16 has ever heard of the log, as in its first seconds.

**Tests.** The script, and `SoleWitnessTest` in `tests/repair/lost_end_test.cc`. Three of its six cases failed without the fix.
