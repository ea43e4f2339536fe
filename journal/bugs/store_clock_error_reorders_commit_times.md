# One wrong `Date` of the store reordered the commit times of a correct node

**Found by** the model-run `review_a` test of 2027-01-08, on commit 428a7b3.

**How it showed.** With the first version of S83, one reply whose `Date` was 60 s behind moved the next commit back by 52 s. A replaced object got 304, and a restore had a later write.

**Cause.** Any reply that contradicted the known range of the store's clock replaced that range.

**Fix.** The monotonic clock shows which clock has stepped. A reply that is far from the range is ignored while the node's own clock agrees with
the range. It is accepted if the own clock agrees with it instead, as after a suspension, or if all three differ for a minute. A small
difference is followed, so that a node without time synchronization does not drift away. Only forbidding backward steps was rejected: one reply from a fast
clock would then keep the timestamps ahead.

**Cost.** A node that starts while the store's clock is wrong cannot tell which clock is, and follows the store's, as S3's own `Last-Modified` would.

**Test.** `WallClocksTest.TheClockThatStepsIsIgnored`.
