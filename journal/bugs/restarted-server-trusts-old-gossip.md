# A restarted server hid a loss after one exchange of gossip

Damage seed 2472 failed from `da97cd3d` on. The store lost the last segment of a crashed leader, whose caller had heard of it. A new server then sealed the log at that slot,
and the part was `not_found`.

A server skipped the query of S134 if it knew any position of the log. A server that has just started gets one from its first exchange of gossip, and that peer's position can be old.

| Option | Result |
|---|---|
| Always ask | [Built later](known_5_lost_last_segments.md), with the peers from gossip instead of the member list. |
| Ask during the first seconds of a process | Not tried. It is one more timer. |
| Ask unless the writer itself has replied to this server | Chosen. Such a server was running before the crash, which is the case that S97 covers. |
