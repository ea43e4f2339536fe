# Reads still fail a minute after 5 s of throttling

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** With 1% of random SlowDown throughout, 1,400 to 2,600 tries of reads failed 60 to 75 s after 5 s of heavy throttling.

**Cause.** A limit rises quickly only after a long run of accepted requests. At a few requests a second that takes half a minute, and each random SlowDown ended the run.

**Fix.** [Random throttling](random_throttling_collapses_request_limit.md) no longer ends a run. A run that should have had eight throttled replies starts slow start. A
limit that heavy throttling has brought to its floor starts with a run of three.

**Failed attempt.** A run of six, for limits within four requests of the floor, made 300 nodes send 1.2 times a real limit of 1,000.

**Cost.** None was measured. Recovery from the floor can still take most of a minute.

**Test.** `RateControllerTest.RateReturnsAfterHeavyThrottlingBesideRandomThrottling`.
