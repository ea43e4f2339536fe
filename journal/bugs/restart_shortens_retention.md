# Stopping one server ended the longer retention of the pool

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** A server with a retention of 3,600 s was stopped for 15 s beside one with 1 s. A version that had been replaced 21 s before got 410.

**Cause.** Each round set the retention to the greatest value of the logs that were still listed, and the lower value applied to earlier removals too.

**Fix.** S82. A lower value takes effect once rounds have lacked the greater one for the greater period, on the pool clock. Storing the period in each
marker was rejected: it does not cover the leaders' history.

**Cost.** A deliberate reduction of `gc-retention` takes effect after the old period. `--retention` of `deed gc run` and `deed gc erase` still applies at once.

**Test.** `RetentionTest.TheRetentionOfAServerLastsFromItsStartUntilAfterItsStop`.
