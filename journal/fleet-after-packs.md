# The fleet with node-wide packs and the new placement

## Question

Node-wide packs, the new placement and the one congestion signal were tuned in the load simulator. Its limited links are a model, and one machine has no
full link at all. Do these changes lower the publish p99 on real, nearly full links, when healthy and during a killed leader, a rolling restart and a lost zone?
If not, which stage has the time?

A tenth of the standard fleet puts the same traffic on each machine, so it comes first. Only the standard fleet loads the shared table with 4,000 parts/s, and
restarts ten nodes a second. It follows only if the small fleet is not worse than 0.4.0. Both versions run on the same machines.
