# Random SlowDown replies collapse a node's request limit

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** With 3% of all requests throttled at random, nodes cut their store requests from 1,106 to 415 a second, and thousands of reads failed.

**Cause.** A chance run started the limiter, which then aimed at a throttled fraction of about 1.2%. No limit lowers random throttling, so it fell to 14 requests a second.

**Fix.** `RateController` measures the fraction that is throttled at the unlimited rate. A limit then needs a longer run to start, and ignores twice that fraction,
at most 6%. A limit that starts from a sparse run continues the measurement while it is near the unlimited rate.

**Rejected.** One node cannot test whether a lower limit helps: among 300 nodes that share a real limit, it does not either. A target of 6% would exceed the
bound of 1.1 times the bucket's limit.

**Cost.** A node that starts while the others already share a real limit takes their throttled fraction for random, and keeps more than its share. Random throttling
that begins only under a limit is not measured.

**Test.** `RateControllerTest.RandomThrottlingBelowTheToleratedFractionKeepsTheRate` and `LimitOfTheBucketAppliesBesideRandomThrottling`.
