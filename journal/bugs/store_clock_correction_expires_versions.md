# Correcting the store's clock ended the retention at the next change of the leader

**Found by** the model-run `review_b` test of 2027-01-08, on commit 36248f3.

**How it showed.** With S83, the store's clock was an hour behind during a removal, and was then corrected. After a restart, the version got 410 at once.

**Cause.** The removal had the store's wrong time, and a successor allowed for only 30 minutes.

**Fix.** For one retention period after an adoption, a leader allows for 27 hours, which covers any wrong time zone. Keeping all history for that
period was rejected, because a shard that moves often would keep it for ever.

**Cost.** Such a shard keeps the index of its removals for up to 27 hours. A greater correction of the store's clock still ends the retention.

**Test.** `RetentionTest.ACorrectionOfBothClocksExpiresNoVersion`.
