# A restarted server hid a loss after one exchange of gossip

Damage seed 2472 failed from `da97cd3d` on. The store lost the last segment of a crashed leader, whose caller had heard of it. A new server then sealed the log at that slot,
and the part was `not_found`.

A server skipped the query of S134 if it knew any position of the log. A server that has just started gets one from its first exchange of gossip, and that peer's position can be old.

| Option | Result |
|---|---|
| Always ask | Not tried. Every takeover would wait for the member list and for 16 peers. |
| Ask during the first seconds of a process | Not tried. It is one more timer. |
| Ask unless the writer itself has replied to this server | Chosen. Such a server was running before the crash, which is the case that S97 covers. |
