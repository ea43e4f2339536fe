# Hedges use up the budget for the retry of a failed segment

**Found by** the load simulator, in a brownout without repeated segments.

**Symptom.** The publish p99 was 983 to 1,512 ms in seeds 1 to 3. Nodes on full links repeat no segments.

**Cause.** Hedged reads and early hedges spent the whole budget, 50 requests a second. A segment that the store had answered with an error then got no copy until it was overdue, and all later records waited.

**Fix.** That retry may spend the reserve of overdue bulk requests. The p99 is 382 to 476 ms. Giving the reserve to the hedges of segments too gained nothing, and treating the segment as overdue at once gave 1,124 to 1,543.

**Test.** The load scenario `brownout_without_repeats`.
