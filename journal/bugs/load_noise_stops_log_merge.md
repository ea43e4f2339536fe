# Sampling noise stopped a merge of logs for a minute

**Symptom.** Seed 1 of the `zonal` scenario ended with six logs instead of three, and cost $1.67 per million parts against a target of $1.40.

**Cause.** A node had tested its link at 122 operations a second, and later measured 165 under the same offered load. `BandwidthHistory` took that for growth.
The moves of the merge caused a short queue at the same time, so the link counted as scarce for 60 s. The zone's only receiver returned its shards and refused all others.

**Fix.** Once a link has been spare, growth must also exceed 2.5 times the square root of the load. Seeds 1, 9, 10 and 11 then had three logs, no move after the warm-up, and cost $1.35 to $1.37.

**Wrong guess.** Faster read proofs were not the cause: with three logs, the heads get 136 to 138 GETs a second, against 138 before them.
