# Feeds and followers kept the parts that a repair had discarded

**Found by** the model-run `repair` test, on 0.3.0.

**Symptom.** The feed continued from a revision with a discarded part, and a follower kept listing it.

**Cause.** The salvaged state kept its lineage, so earlier revisions stayed valid.

**Fix.** After a loss the shard gets a new position in the repair's log, and its lineage and its change index start there (S74).
Open views get a new revision.

**Rejected.** Trimming the lineage to the last position leaves that revision valid, although a lost change in the middle has
altered it.

**Cost.** Subscribers list the namespace again, as the manual says.

**Test.** `DiscardExpiresEarlierRevisionsAndKeepsViews` in `tests/repair/lost_records_test.cc`.
