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
