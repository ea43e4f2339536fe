# `DeedCollectorStalled` could not fire if every node had `no-gc`

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** Garbage accumulated, no round ever committed, and no rule fired.

**Cause.** The rule required a backlog, which only a committed round reports.

**Fix.** It also fires if operations have committed within an hour in which no round did. The backlog condition stays, because a
stall after the last write would otherwise end the alert.

**Cost.** A `gc-interval` above 90 minutes needs longer periods in the rule.

**Test.** The second case of `ops/alerts_test.yml`.
